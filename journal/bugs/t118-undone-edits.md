# T118 and T115: an edit of the site file that was undone stayed in force

## How it showed
An independent test of the site files and their exports found it. If each edit had been copied to a laptop by hand, the office's undo was overruled in its own export (T118, which the fix of T79 brought). An undo on the laptop was lost in the merge (T115).

## The cause
A copy that was carried by hand is joined to a version with the same text. It was joined to the latest one, which may be an undo, so the edit that had been undone became that undo's child.

## The fix
A copy is joined to the earliest version that fits. Two versions are not joined at all if some text came before one and after the other, since either may then be the undo. That leaves two heads, and so a `CONFLICT`.

## What it costs
An undo can cause a conflict that a person could have settled from memory. If a laptop makes, letter for letter, an edit that the office has undone and that the laptop never had, it is taken for an old copy.

## The test
`tests/sites/test_ancestry.py` plays every story of up to six edits, undos and copies on two computers.
