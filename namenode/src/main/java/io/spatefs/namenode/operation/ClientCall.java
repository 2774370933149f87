package io.spatefs.namenode.operation;

import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import java.util.function.Consumer;

/** One attempt of a client's operation, and where its reply goes. */
record ClientCall(
    Driver driver,
    ClientRequest request,
    Principal principal,
    Consumer<ClientReply.Builder> responder) {}
