# A radio with what a real board adds

## The problem
On the `cc2420` a mote thinks in no time, so a link layer could run inside the radio's turnaround. No board that runs Python can.
The testbed needed a radio on which such a design fails, and orders with which a sound one can work. [The model](../benchmarks/radio.md#the-board) is the result.
It also had to stay fast enough for 3,000 motes, and leave every figure of the `cc2420` as it was.

## The choices
These were made by reasoning. No rejected option was built, so they have no figures.

| question | chosen | rejected |
| --- | --- | --- |
| Where does the processor's time go? | On the order. The mote's code still runs in no survey time, and the order that it leaves reaches the radio later | Delaying the call into the mote. Every host would need a queue of calls, and the flash's time is known only after the call |
| What becomes of an order that meets a busy radio? | It waits, and is dropped only if an outcome comes first | Dropping it at once. Noise wakes a radio and gives no outcome, so the mote would never learn that its order was lost |
| What does a long jump of the clock do to an action? | It ends it, as a freeze does. An action's ticks become true time as it begins, so a short jump cannot lengthen it | Letting it finish and then saying "late". The radio could then acknowledge a frame that the mote never sees |
| How are 7,680 wake-up frames simulated? | As one emission. A frame's draw is made when a listener first meets that frame, and is kept | An event for each frame. Now a sequence of 7,680 takes as many events as one of 50, which a test requires |
| How are bursts drawn? | Only when a frame needs the draw. Its life is exponential, so those in between can be skipped exactly | A process for each link |
| How is noise drawn? | As the number of samples until the next false one, which carries over from order to order | A draw for each sample, which would end metering by arithmetic |
| Who witnesses the rules? | A meter of its own, which is told times and reckons each rule anew | Trusting the code that refuses bad orders |
| May a mote keep a reference to its order? | Yes, but the radio goes by a copy | Sharing it. A mote could then change an acknowledgement with no delay |

Where the model could be read in two ways, the dearer was taken. A frame for another mote is given up after 25 bytes, as on the `cc2420`, though its address ends at the 13th.
The gaps between a radio's own frames are paid as listening. Noise also strikes assessments and receptions, or they would be samples without it.

## What it costs
With `csl` on 150 motes for 2 hours, from source under the profiler, the testbed's radio, crystals and meter took about 16 s of 45. No function took over 3% of the run.
The compiled build gives the same `radio.csv` as the source, for `csl` and both peers, on 60 motes for 2 hours.

On the ideal radio and the `cc2420`, five link layers were played through five kinds of fault before and after the change. Every file was the same but `events.jsonl`, whose events gained an empty field.

## What went wrong
- **An echo could reach a radio that had not paid to listen.** A long sample that sensed something counted as listening since it opened. Motes that give random orders found it, by the meter's own check. They are now a test.
- **The compiled build failed where the source did not.** An attribute was set to `None`, changed by a call into the mote, and read again. mypyc trusts the narrowed type. It showed only with immediate orders on the board.

## Left as it is
`peak_on_s` counts one minute of hour 0 twice, on both radios. That errs on the strict side, and mending it would change recorded runs.
