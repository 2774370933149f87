package io.spatefs.protocol.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.spatefs.protocol.runtime.Network;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns the sockets that a listener accepts into connections. */
final class Acceptor extends ChannelInboundHandlerAdapter {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final NettyRuntime runtime;
  private final Network.Handler handler;
  private final @Nullable SslContext tlsContext;
  private final Dispatcher dispatcher;

  /** Chooses the runtime of an accepted socket, and runs {@code registration} on its thread. */
  interface Dispatcher {
    void dispatch(Channel listener, Consumer<NettyRuntime> registration);
  }

  Acceptor(
      NettyRuntime runtime,
      Network.Handler handler,
      @Nullable SslContext tlsContext,
      Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
    this.runtime = runtime;
    this.handler = handler;
    this.tlsContext = tlsContext;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    dispatcher.dispatch(context.channel(), owner -> registerSocket(owner, (Channel) message));
  }

  private void registerSocket(NettyRuntime owner, Channel socket) {
    if (tlsContext != null) {
      // FrameReader refuses plaintext where TLS is required, and can say why.
      socket.pipeline().addLast(TlsContexts.createOptionalHandler(tlsContext));
    }
    var connection =
        new NettyConnection(
            owner, owner::getCredentials, handler, String.valueOf(socket.remoteAddress()), true);
    owner.getConnections().add(connection);
    connection.attachChannel(socket);
    owner.registerChannel(socket);
  }

  /** Pauses accepting, because a lack of file descriptors would otherwise spin the loop. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    runtime.getConnections().logWarning("Cannot accept a connection: " + cause);
    context.channel().config().setAutoRead(false);
    runtime.schedule(RETRY_DELAY, () -> context.channel().config().setAutoRead(true));
  }
}
