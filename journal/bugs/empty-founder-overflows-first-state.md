# A founder with an empty disk wrote beyond an array

- **Found by** `PlantSimulation`: its first run aborted with a corrupt heap.
- **Cause.** Until it has caught up, a host plans a new plant's first state. It stored each reporting host's incarnation by its id, also an added host's that its placement file lacks.
- **Fix.** It reads only the reports of its own rule's hosts.
- **Cost.** None.
- **Test.** `SingleFaultsAndChangesOfHostsLoseNothingAndNeedNoDeclaration`.
