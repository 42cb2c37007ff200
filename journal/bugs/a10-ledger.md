# A10: the ledger vouched for any survey, and a full disk cost every first image

**Found by** an independent test of the operator's tools.

**How it showed.** A backup of `survey.toml`, put into a folder that `survey new` had made, got second first images and used ids. A disk that filled just after the ledger was replaced left all ids given, and no image.

**Cause.** The ledger did not say whose it was. It needed room after its new contents stood, and nothing took back the ids of a run that failed.

**Mend.** The ledger has a mark of the survey's key, and another survey's counts as missing. An old stamp that cannot be renewed is deleted. A run that fails takes back the ids whose settings it never published.

**Test.** `test_the_ledger_of_a_new_survey_does_not_vouch_for_a_restored_file` and `test_a_disk_that_is_full_at_any_one_step_costs_no_first_image`, in `tests/device/test_mistakes.py`.

**Cost.** An earlier version's ledger has no mark. It is believed if it lists ids. If it is empty it is not, and that survey, which has no motes yet, must be made anew.
