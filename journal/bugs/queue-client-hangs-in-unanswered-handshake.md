# A worker or submitter hung in an unanswered handshake

- **Found by** a model that tested against outside software: after the server's `INFO`, a silent connection blocked the client for ever, also against SIGTERM.
- **Cause.** nats.c 3.4.1 applies its timeout to neither the TLS handshake nor the first `PONG`, and holds the connection's mutex meanwhile.
- **Fix.** The library no longer reconnects. `QueueConnection` does, under a `HandshakeTimeout` that shuts the new socket down after 5 s. A signal cannot do that, because the library's read loop ends only at a closed connection. A relay on loopback would, at the price of a listening port.
- **Cost.** While the server's address drops packets, a client's loop pauses for up to 5 s at a time. Running tasks do not.
- **Test.** `test_a_worker_connects_again_after_an_interrupted_handshake`.
