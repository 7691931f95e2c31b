# A hung `index.bin` blocked a gateway's record requests

- **Found by** models that tested and fixed hung record files.
- **Cause.** The read of an index had no timeout.
- **Fix.** It has that of a record's file, 10 s, after which the other archive answers. Later requests do not wait.
- **Cost.** A thread for each read.
- **Test:** `test_hung_index_does_not_block_the_list_of_the_other_archive` in `test_record_integrity.py`.
