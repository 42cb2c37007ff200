# K1, K2: flights hung in recorded histories, and nothing sealed

**Who found it.** The third run of `make history`, with 15 daemons at 600 times the true pace. Release 0.4.0 had seen the same, and blamed a starved machine.

**How it showed.** In two runs of two, a flight was killed after 200 s. In one, 625 of 2,049 readings sealed, and 40 pending ones did not outlive their source.

**The cause.** The check's own air. One Python process passed on every frame, to 14 sockets each. When all daemons boot at once they send about 2,000 frames a real second, and its queues hold megabytes.
A frame then waited up to 26 real seconds, which is over four survey hours. Each mote took its neighbours for lost and called again, which kept the queues full. The drone's frames waited among them.

**Wrong guesses.** That the daemons were starved: in that run each waited 0.03 survey seconds for a core. That the flight was stuck: it was still writing its archive after 159 s.

**The fix.** Each port of the air has its own process, and the check prints the longest wait of a frame. No rule, load, speed or fault has changed.
In one run since, at a load of about 40, no flight hung, and a frame waited 210 survey seconds at most. **It still failed C13:** 53 of 379 seals were late, from the wipe of every mote on. That looks like S8, and was not traced.

**What is left.** A real channel drops what it cannot carry, and holds nothing for hours. But a mesh whose answers do take many seconds is still late, which is S11. The earlier runs' records are gone, so that they had this cause is inferred.
