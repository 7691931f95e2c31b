# The chunks of finished tasks stayed in the server's memory

- **Found by** a model that tested against outside software: 27.5 MiB after 110 large tasks.
- **Cause.** No consumer covered the chunks, and nothing deleted them.
- **Fix.** Each message has its own chunks, which its reader deletes after the acknowledgement. A message whose chunks are gone has been handled, and is dropped.
- **Cost.** One request for each 256 KiB.
- **Test.** `test_finished_tasks_leave_no_chunks_in_the_stream`.
