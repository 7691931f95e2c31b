# A starting worker exited if the server stopped in the handshake

- **Found by** a model that tested against outside software.
- **Cause.** The library reports an end of file like a refused certificate. Under TLS 1.3, a refused client certificate even has the same text.
- **Fix.** Such an error is a refusal only after eight consecutive attempts, and only before the first connection.
- **Cost.** A worker with a wrong certificate exits after 4 s, not at once.
- **Test.** `test_a_worker_connects_again_after_an_interrupted_handshake`.
