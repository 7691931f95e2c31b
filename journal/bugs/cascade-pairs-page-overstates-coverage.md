# `--pairs` on a cascade claimed pairs that it never considered

- **Found by** a model that tested studies: 4,560 pairs stated, 2,256 classified.
- **Cause.** The page computed n(n-1)/2 itself.
- **Fix.** It states the sum of the classes' sizes, and how many pairs are in no class.
- **Cost.** One more member of `study`.
- **Test.** `fixed/test_cascade_pairs_page_overstates_coverage.py`.
