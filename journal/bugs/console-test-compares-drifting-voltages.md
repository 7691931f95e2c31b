# The test of the console's *Raise* failed on a busy machine

- **Found by** a run of the whole suite under heavy load: 0.998 against 0.999 ± 0.001.
- **Cause.** The console and the test read the bus voltage at different times, and the grid's fluctuation moves it by 0.001 pu a second. I first blamed noise; a test that read the dialog's value still failed 1 of 10 runs.
- **Fix,** in the test: its plant has a constant grid and no noise. Its assertions are unchanged. **Cost:** none.
