# `load` read one name letter by letter

**Found by** an independent test of the clients, as a lead.

**How it showed.** `load(motes="007")` asked for the motes named `0` and `7`.

**Cause.** A string is an iterable of strings.

**Fix.** A string is one name.

**Tests.** `test_one_name_is_not_read_letter_by_letter`, in `tests/exports/test_analysis.py`.
