# The first page wrote 21,120 as 2.112e+04

- **Found by** a model that read reports in a browser.
- **Cause.** The format had four significant digits.
- **Fix.** Values from 1,000 on are whole numbers.
- **Cost.** None.
- **Test.** `fixed/test_first_page_uses_exponent_notation.py`.
