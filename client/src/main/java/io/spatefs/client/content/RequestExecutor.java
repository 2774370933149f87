package io.spatefs.client.content;

import io.spatefs.client.SpateException;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;

/** Runs requests. An implementation decides which request ids they get. */
public interface RequestExecutor {
  ClientReply execute(ClientRequest.Builder request) throws SpateException;
}
