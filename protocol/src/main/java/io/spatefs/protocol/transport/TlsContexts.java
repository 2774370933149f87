package io.spatefs.protocol.transport;

import com.google.protobuf.ByteString;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.spatefs.protocol.security.AuthenticationException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * The TLS 1.3 contexts of this process, created on first use. The server's key exists only in
 * memory. No authority vouches for it: the proofs of {@link Handshake} cover its certificate.
 */
final class TlsContexts {
  private static final String PROTOCOL = "TLSv1.3";

  /**
   * Runs a server's key exchange and signature, which take as long as ten operations. Its queue has
   * at most one task per accepted socket.
   */
  private static final Executor HANDSHAKE_EXECUTOR =
      Executors.newFixedThreadPool(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 2),
          new DefaultThreadFactory("spate-handshake", true));

  private static volatile @Nullable SslContext clientContext;
  private static @Nullable SslContext serverContext;

  private TlsContexts() {}

  static boolean isClientContextLoaded() {
    return clientContext != null;
  }

  /** The first call blocks while the native library loads. */
  static synchronized SslContext getClientContext() {
    try {
      if (clientContext == null) {
        clientContext =
            SslContextBuilder.forClient()
                .protocols(PROTOCOL)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .endpointIdentificationAlgorithm(null)
                .build();
      }
      return clientContext;
    } catch (SSLException e) {
      throw new IllegalStateException("cannot initialize TLS: " + e, e);
    }
  }

  static synchronized SslContext getServerContext() {
    try {
      if (serverContext == null) {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        KeyPair keys = generator.generateKeyPair();
        serverContext =
            SslContextBuilder.forServer(keys.getPrivate(), EphemeralCertificate.create(keys))
                .protocols(PROTOCOL)
                .build();
      }
      return serverContext;
    } catch (GeneralSecurityException | SSLException e) {
      throw new IllegalStateException("cannot initialize TLS: " + e, e);
    }
  }

  /** Returns the handler that starts TLS on an accepted socket if its client does. */
  static ChannelHandler createOptionalHandler(SslContext serverContext) {
    return new OptionalSslHandler(serverContext) {
      @Override
      protected SslHandler newSslHandler(ChannelHandlerContext context, SslContext tlsContext) {
        return tlsContext.newHandler(context.alloc(), HANDSHAKE_EXECUTOR);
      }
    };
  }

  /** Returns the acceptor's certificate as this side sees it. */
  static ByteString getChannelBinding(SslHandler handler, boolean inbound)
      throws AuthenticationException {

    try {
      SSLSession session = handler.engine().getSession();
      return ByteString.copyFrom(
          (inbound ? session.getLocalCertificates() : session.getPeerCertificates())
              [0].getEncoded());
    } catch (GeneralSecurityException | SSLException e) {
      throw new AuthenticationException("the TLS session has no server certificate: " + e);
    }
  }
}
