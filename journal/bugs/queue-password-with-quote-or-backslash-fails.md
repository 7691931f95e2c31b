# A queue password with a quote or backslash could not log in

- **Found by** a model that tested against outside software.
- **Cause.** nats.c copies credentials into JSON without escaping them.
- **Fix.** They are escaped first.
- **Cost.** None.
- **Test.** `test_a_password_may_have_quotes_and_backslashes`.
