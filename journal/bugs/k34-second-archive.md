# K34: a second archive gave no export

**Found by** the project's own records, which left it untraced. It is no fault.

The script for M1 flies once more with `--out` naming an empty folder, does not look at that flight's exit status, and then exports the folder.
[A mistyped `--out` must begin no second archive](mistyped-out-begins-an-archive.md), so that flight is refused, and there is nothing to export.
That was found by reading the script. `test_a_mistyped_folder_does_not_begin_a_second_archive`, in `tests/device/test_one_archive.py`, shows the refusal.
