# One diverging executor stopped both healthy hosts

- **Found by** a model that followed the leads of a design review: with another library on the executor, both followers exited and advised an empty directory.
- **Cause.** Each follower took the executor's checksum as the truth.
- **Fix.** A follower with another checksum reports its own, refuses requests and waits. It continues if a majority reports the same, and the executor then exits. It exits itself once no such majority is possible, or after 60 s. My first version did not announce its progress before the wait, so the other follower could not reach the disputed cycle until a stall moved the plant.
- **Cost.** A wrong follower exits about 500 cycles later. With one host down, a disagreement of the other two still ends the follower. What a wrong executor has answered until then stands.
- **Test.** `test_only_the_host_that_computes_another_state_exits`.
