# T63: a title's offset or height passed for UTC

**Found by** an independent test of the clients.

**How it showed.** Rows in UTC-9 were stored as UTC under `Time zone (GMT),-9`, `Time zone,UTC,-9` or `UTM zone,X,Y,Z`, and the right `--zone` was refused.

**Cause.** A title was judged cell by cell, so an offset in another cell was overlooked. Any lone Z counted as UTC in a title with the word `zone` or a slash.

**Fix.** A UTC that heads an offset names no zone, so the user is asked. In a title, Z is UTC only right after a time or a word for one.

**Cost.** A file whose only word of its zone is `Time zone (UTC)` needs `--zone`.

**Test.** `tests/inputs/test_titles.py`.
