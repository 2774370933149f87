package io.spatefs.protocol.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.spatefs.protocol.runtime.Network;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Turns the sockets that a listener accepts into connections. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed registration closes the channel.
final class Acceptor extends ChannelInboundHandlerAdapter {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final NettyRuntime runtime;
  private final Network.Handler handler;
  private final @Nullable SslContext tlsContext;

  Acceptor(NettyRuntime runtime, Network.Handler handler, @Nullable SslContext tlsContext) {
    this.runtime = runtime;
    this.handler = handler;
    this.tlsContext = tlsContext;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel socket = (Channel) message;
    if (tlsContext != null) {
      // FrameReader refuses plaintext where TLS is required, and can say why.
      socket.pipeline().addLast(new OptionalSslHandler(tlsContext));
    }
    var connection =
        new NettyConnection(
            runtime,
            runtime::getCredentials,
            handler,
            String.valueOf(socket.remoteAddress()),
            true);
    runtime.getConnections().add(connection);
    connection.attachChannel(socket);
    context.channel().eventLoop().register(socket);
  }

  /** Pauses accepting, because a lack of file descriptors would otherwise spin the loop. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    runtime.getConnections().logWarning("Cannot accept a connection: " + cause);
    context.channel().config().setAutoRead(false);
    runtime.schedule(RETRY_DELAY, () -> context.channel().config().setAutoRead(true));
  }
}
