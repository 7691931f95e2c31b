# A plant-wide --set did nothing in the commissioning of a unit with its own value

- **Found by** a model that read the [fix for imported plants](set-has-no-effect-on-imported-plant.md): `commission --set generator.h=4`
  tested u01 with the file's value, without a message.
- **Cause.** The option was accepted because another unit took the value, but commissioning runs only one unit.
- **Fix.** `commission` refuses the option, unless the unit has that value already or gets its own from another `--set`.
- **Cost.** Such commands now exit with 2.
- **Test.** `test_plant_wide_override_that_the_tested_unit_replaces_is_refused`.
