# A restore revives the users that were removed after its backup

**Open,** because no fix is possible within what a backup promises.

- **Found by** a model that listed the known bugs.
- **Argument.** `restore` reads one file and writes an empty directory, possibly on another machine after the first is lost. A plant whose user was removed after the backup, and one whose user was not, have the same file.
  In the second the token must work, because a backup has the users. So it does in the first.
- **Options that were not built.** Invalidating every token at a restore is safe, but locks out each client of a restored plant, and earlier releases promise otherwise. The original directory has the later removals, but a backup does not depend on it, and is needed when it is gone.
- **Test,** expected to fail: `test_restore_revives_removed_user.py` in `tests/known_bugs`.
