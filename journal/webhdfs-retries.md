# Exactly-once retries over HTTP

**Problem.** A gateway may die after a commit, and the client retries through another one.

A reply cache in the gateway is lost with it, so the `Idempotency-Key` is mapped to request ids and the
namenodes' stored outcomes do the work. An id needs a timestamp, for expiry, so an opaque UUID is not
enough and the key starts with the time. The session id is an HMAC under the token, because an outcome
can hold blob keys.

One request is several mutations (create, make the parents, create again, publish). The n-th gets
sequence n, which is correct only if the next step depends on stored outcomes alone. That ruled out two
natural implementations:

- Stat the destination to decide whether a rename moves into it. After the first attempt the answer
  differs. The rename is tried as given, and then into the destination on `ALREADY_EXISTS`.
- The client's `mkdirs`. It uses fresh ids, so a retry would recreate parents deleted meanwhile.

Each attempt of an upload writes its own blob, since an earlier attempt may still be running. The attempt
whose blob is missing from the commit's outcome deletes it. A failed attempt keeps the writer's
registration, which the retry receives again from the stored outcome of its open.

A key that was reused with another body or other parameters used to return the first outcome, and dropped the new data. All parameters now go into the session id.
The body cannot, because the first mutation runs before it is read. Each mutation carries a hash of the bytes read so far instead, and the namenode
stores it with the outcome and refuses a retry with another.
