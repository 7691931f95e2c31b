# Without hard links, a plant ran once and could not start again

- **Found by** a model tester (the product's surroundings).
- **How it showed.** The second `up` exited with 3: "cannot create hard link: Operation not permitted".
- **Cause.** Keeping the previous run linked its `replay.toml`.
- **Fix.** It uses `link_or_copy_file`, and recognises an interrupted move by the file's content instead of its inode.
- **Test.** `test_plant_starts_again_if_its_replay_cannot_be_linked`.
- **Cost.** None.
