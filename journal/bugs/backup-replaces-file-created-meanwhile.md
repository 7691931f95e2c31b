# Of two overlapping backups to one file, the later replaced the other

- **Found by** a model tester of the operator's tools: both exited with 0.
- **Cause.** The name was tested at the start, and taken with a plain `rename`.
- **Fix.** The temporary file is exclusive, and the rename never replaces a file.
- **Test:** `test_backup_keeps_a_file_that_appears_while_it_writes` in `test_backup_content.py`.
- **Cost.** None.
