# A plant-wide --set did nothing on an imported plant

- **Found by** a model tester (area: user): `--set generator.h=9` gave the digest of the run without it.
- **Cause.** `import` writes each value under the unit's name, which wins. Only globs were tested for that.
- **Fix.** Such a value is refused unless some unit of some station takes it, or all have it already. Letting `--set` win would also have
  replaced deliberate values of single units.
- **Cost.** Commands with such an option now exit with 2.
- **Test.** `HiddenInput.RefusesAPlantWideOverrideThatEveryUnitReplaces`.
