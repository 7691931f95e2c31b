# An error suggested another unit's node

- **Found by** a model that tested as a user: `u01` for `u06.c1`.
- **Cause.** Only the edit distance counted.
- **Fix.** A unit and its own nodes come first.
- **Cost.** None.
- **Test.** `fixed/test_error_message_suggests_another_unit.py`.
