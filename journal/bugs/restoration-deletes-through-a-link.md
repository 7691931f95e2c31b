# Restoring a node's directory deleted files behind a symbolic link

- **Found by** CI, and by reading, by the model that tested [the new starts](../directory-changes.md), which caused it. No release has it.
- **Cause.** To keep linked volumes, the deletion followed every link, also one inside a node's directory.
- **Fix.** A node's directory can be a link. A link inside it is deleted, not followed, both by a restoration and by the simulated loss of a disk.
- **Tests:** `DiskSnapshot.RestoresADirectoryThatWasChangedTornOrLinkedElsewhere`, and `FileTree.ClearingALinkedDirectoryDeletesNothingBehindALinkInIt`.
- **Cost.** None known; not timed.
