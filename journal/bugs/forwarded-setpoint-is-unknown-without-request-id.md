# A forwarded setpoint was `unknown` without a `request_id`

- **Found by** a model that tested a lagging follower whose executor was lost.
- **Cause.** Only the executor's gateway generated the id.
- **Fix.** The forwarding host generates it, and passes it on in `Peerex-Request-Id`.
- **Cost.** The id names the version that the follower knew, so its retry expires slightly more often.
- **Test.** `test_forwarded_setpoint_without_an_answer_discloses_its_generated_id`, and `test_executor_writes_under_the_id_that_the_forwarding_host_has_generated`.
