# A job hung after the restart of a server in a cluster

- **Found by** a model that tested against outside software: a sweep stood at 55 of 120 points.
- **Cause.** The submitter took the existence of its consumers for that of its messages. A cluster creates both the stream and the consumers again, empty.
- **Fix.** It also checks that the stream has the job's inputs.
- **Cost.** One more request each second.
- **Test.** `test_a_submitter_fills_an_emptied_stream_again`.
