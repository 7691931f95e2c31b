# A worker without enough memory failed a healthy campaign

- **Found by** a model that tested studies: under `ulimit -v 1000000`, one of two workers turned 7 to 13 of 16 runs into `crash`, and `--resume` kept the `fail`. A tester of the core saw the same as the cause `restoration`, on one machine.
- **Cause.** A refused allocation was a crash of the program; two crashes on one worker confirmed each other; and `campaign.json` named only the listed crashes.
- **Fix.** A lack of memory, processes, descriptors or disk space is an interruption, also on one machine, and the worker refuses the job for 30 s. So does a worker that cannot write its directory, which used to exit. A crash or hang is repeated on another worker, if one accepts the job. `aborted_runs` names every run that `--resume` repeats.
- **Cost.** `campaign.json` has one more member after a crash. The repetition of a crash waits for another worker's free core. A run that leaks until an allocation fails is unfinished, not a `crash`.
- **Test.** `test_a_worker_without_enough_memory_fails_no_run`, `test_a_crash_counts_only_if_another_worker_repeats_it`, `test_a_worker_without_its_directory_leaves_the_tasks_to_others`, `test_resume_repeats_the_crashes_that_a_campaign_does_not_list`, `TakeALackOfResourcesForAnInterruption`.
