# Printed commands started or stopped another plant

- **Found by** a model that tested as a user.
- **Cause.** Messages named `peerex up`, `down` and `clear` without `--directory`.
- **Fix.** `format_plant_command()` adds it unless the directory is the default. The model that tested the fix found one more, in the line of a lasting fault. A host's messages about membership still name only the subcommand.
- **Cost.** None.
- **Test.** `fixed/test_printed_commands_act_on_another_plant.py`.
