# The simulator is no part of the testbed

**The problem.** A survey team's commands were to load nothing from the testbed. The import graph showed that `plan` could reach 64 of its modules, `status` 70 and `report` 66. The import rule passed, because it did not list those three.

| option | |
| --- | --- |
| move only scenarios, placement and shadowing | `plan` plays two simulations, so 29 modules would have been left |
| start the simulator as another process | the same dependence, where no rule sees it |
| plan by arithmetic alone | frames, radio time and sealing are budgets that only a run can judge |
| **give the simulator and its world a package, `sim`, below the testbed** | chosen. It needed no change of logic, since only the processor's meter pointed upwards |

The testbed keeps what runs motes as real processes, the emulated radios, and the traces. `status` and `report` had shared modules with the live mesh and the torture, and now have their own.

Two import rules now list every such command. Only `plan` loads the simulator for a real survey. `fly`, `status` and `watch` load the testbed when they are given a rehearsal's folder, and a test runs the commands where it cannot be imported.
