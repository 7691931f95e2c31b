# A study's input checksum was not that of `peerex show`

- **Found by** a model that tested studies, with a base case that needed a longer run.
- **Cause.** The page showed the checksum of the extended scenario.
- **Fix.** The study's definition also has that of the scenario as given.
- **Cost.** One more member of `batch.definition`.
- **Test.** `fixed/test_signed_input_checksum_differs_from_show.py`.
