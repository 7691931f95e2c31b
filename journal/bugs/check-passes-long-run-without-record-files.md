# check passed a long run without its record files

- **Found by** a model tester (area: tools): with all 24 files deleted, or altered, `check` printed `records pass 6 complete`.
- **Cause.** Only the records in the retained window were verified.
- **Fix.** A check stores a CRC32C of each record's verified files. The last check and `peerex check` compare every copy with it. In
  findings of 0.4.0, which have none, the files must exist.
- **Cost.** 16 bytes of findings and one more read for each record. The end of a long run, `down` and `check` read all copies of the run's
  records, as the check of a short run does.
- **Test.** `CarriedEvidence.VerifiesTheFilesOfOldRecordsAtTheEnd`, `test_check_verifies_the_files_of_a_record_whose_history_is_deleted`,
  and `test_findings_of_release_0_4_0_are_extended_and_their_record_files_must_exist`.
