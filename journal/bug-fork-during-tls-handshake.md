# A process forked during a TLS handshake hung

Found by an independent model tester of the clients.

**Symptom.** A single-threaded program made two calls with the blocking Python client over TLS, and forked. 4 of 1,360 children never returned from their first call.

**Cause.** The client's own threads open connections for probes and the slot map, also after a call has returned. OpenSSL takes process-wide locks during a handshake, and the child inherited one that was held.
gdb showed it waiting in `EVP_CIPHER_fetch`, `EVP_RAND_CTX_new` or `SSL_new`.

**Fix.** Each call into OpenSSL up to a connection's first data holds a lock, which `os.fork` takes too. These calls do not block, so a silent peer delays no fork.

A new `SSLContext` in the child was rejected: with a whole new client, 1 of 4,301 children still hung.

**Limit.** A fork by C code that skips Python's hooks does not take the lock, nor does an application's own use of OpenSSL.

**Test.** `test_fork_waits_until_openssl_has_processed_a_message`.

**Cost.** A fork waits for the handshake steps in progress. The first fix [serialized them](bug-tls-handshakes-share-one-lock.md).
