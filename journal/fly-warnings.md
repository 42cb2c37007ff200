# What `fly` asks of its operator

`fly` listed 20 options in one run. It had 15 headings of warnings besides those of losses, and a dozen warnings with no heading, mixed among its figures. Some gave no way on.

**Warnings are now filed by what must be done:** `CHECK CLOCK`, `OLD ARCHIVE`, `CHECK MOTES` and `FLY AGAIN`, in the order in which to act. A warning is a tuple that cannot be made without its remedy. No condition was dropped.
Losses keep their five words, since `export`, `health` and `load` print them too.

**Nine options are everyday ones.** Six are needed only when a message names them, and five only in a rehearsal. The help says so. `--newest-archive` did nothing but refuse, and is gone.

Three more could have gone, and each would have cost safety.

| merger | why not |
| --- | --- |
| `--give-key` into `--reinstate` | A list copied from an earlier message would take back the retirement of a mote that was stolen since. `--give-key` refuses such a mote |
| `--new-key-for` into `--recover`, which would choose | Only the operator can know that a newer archive was lost. To assume so costs verdicts, and to assume not may make one false |
| `--start-over` implied by a first sortie | A command that is repeated by mistake would make the roll call write off the motes already met |

## The options
Sections in the help still left 20 options to read. `--help` now has an operator's nine, and `--help-all` the rest: six that a message names when it needs them, and five for rehearsals. To merge the four that take motes' ids would have broken commands of 0.3.0, and given one word two meanings where a mistake retires motes.
