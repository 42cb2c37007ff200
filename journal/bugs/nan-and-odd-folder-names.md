# `--speed nan` made an unusable survey, and some folders' names gave a traceback

**Found by** a check of the commands with odd arguments.

**How it showed.** `survey new --speed nan` wrote a file that no command could read. A folder whose name is not UTF-8 ended `survey new`, `provision` and `fly --json` with a traceback.

**Cause.** Click lets nan through any range. And the folder's name went as it was into the survey's name, and into what is printed.

**Mend.** All options with a range of real numbers refuse nan. Bytes that are not UTF-8 are replaced in the survey's name and in JSON, and escaped where the output would refuse them.

**Test.** `test_a_speed_that_is_no_number_makes_no_survey` and the two after it, in `tests/device/test_mistakes.py`.

**Cost.** JSON does not name such a folder exactly.
