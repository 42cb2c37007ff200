# A second `--retire` dropped the first

**Who found it.** An independent test of the operator's tools.

**How it showed.** `fly --retire 4 --retire 5 --new-key` exited 0, and gave mote 4 the new key.

**Cause.** Click keeps only the last value of an option that is not declared as repeatable. `--retire ""`, as from an unset variable, passed as nobody.

**Mend.** Every list of motes is one kind of option (`cli/options.py`, `ids_option`), which joins its repeats and refuses an empty list. That covers `provision --motes` and `fault --motes` too.

**Cost.** None.

**Tests.** `test_every_mote_of_a_repeated_option_is_taken` and `test_a_list_with_no_mote_is_refused` in `tests/device/test_mistakes.py`.
