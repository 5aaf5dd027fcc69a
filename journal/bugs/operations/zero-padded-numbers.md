# Zero-padded numbers were octal

**Found by** an independent model that tested the operator's tools.

**Symptom.** `token issue --session 00123` issued the credentials of session 83, and `member remove 010` removed node 8.

**Cause.** CLI11 2.1 converts integers with `strtoull` and base 0. It also wraps -1 and clamps an overflow.

**Fix.** One transform accepts only decimal 64-bit integers and removes leading zeros. The program adds it to every
option that is bound to an integer, so a new option cannot miss it. The nine options without a variable name it
themselves. Rewriting all arguments was rejected: a site id or a file may be called `007`.

**Test.** `test_zero_padded_numbers_are_decimal`, and `test_every_integer_option_refuses_other_bases_and_overflow`,
which walks the help of all commands.

**Cost and limits.** Hexadecimal values, which the manual never offered, are refused.
