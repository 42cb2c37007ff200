# The journal

Each page is one decision: the problem and how it showed, the options with their numbers, the choice, and the wrong guesses.
Its figures are of the commit that it names. Today's are in [the results](../docs/results.md), and [what was run on which commit](verification.md) lists the failed runs too. [The bugs](bugs/README.md) have a list of their own.

## The key decisions
Read these first, in this order.

| question | what was chosen | what lost, or what it cost |
| --- | --- | --- |
| [How does a reading spread?](spreading.md) | Each branch of a tree gets only what its motes will store. | [Plain gossip](baseline.md) was built first, and its busiest motes spent 5.6 times as much. |
| [How much must a mote store?](thin-shares.md) | A few thin sums, whose weights come from a seed: 206 bytes an hour in place of 2,630. | A drone that picks motes at random needs 334 of them, and not 41. |
| [How does a flash hold a month?](month-store.md) | 64 segments, in logs that only grow. | One ring with an index in RAM stopped at 185 hours, and had grown six ways to evict. |
| [Which round seals?](choosing-the-round.md) | [Small pages](page-round.md), whose votes are sets and outlive their tree. | The old round had 101 rules, of which [three were surely needed](what-each-rule-is-worth.md). The new one [missed most of its targets](pages-judged.md) on sites that it had not seen. |
| [How does the radio sleep?](csl.md) | Every step is an appointment, and [each pair of motes keeps its own time](keeping-time.md). | [A cheaper link layer](rendezvous.md) needed replies within 192 µs. One time for the whole mesh cost 38% more. |
| [Which channel does a link use?](channels.md) | The best of eight, which its motes find by probes. | An overloaded mesh seals a quarter more, but the busiest motes spend no less. |
| [How do the busiest motes spend less?](quiet-turns.md) | A round with time to spare goes further round worn motes, and listens only for its tree. | Rounds take longer, and all motes wait longer for the flood. |
| [Who dates a loss?](dating-by-visits.md) | Only the drone's visits. | Every rule that believed a mote's clock was fooled by some history. |
| [When is an hour complete?](dated-verdicts.md) | As of a flight's take-off, which stays true. | A verdict on the last flight alone was voided by any blackout or upgrade. |
| [How does a drone know its own visits?](visit-names.md) | Each visit has a name, which the mote keeps. | Known by their times, two teams' visits could pass for each other. |
| [What if a mote's clock was wrong?](true-or-marked-times.md) | Each time is true, or is marked with the earliest and latest that it can be. | A power cut and a slow crystal look alike, so some right times are marked too. |
| [When may a reading be erased?](proof-before-erasure.md) | Only for room, and only on proof that it is sealed or fetched. | Every rule that asked a clock lost readings in some history. A full mote now refuses. |
| [What if a mote is copied?](one-id-one-board.md) | Provisioning binds its id to one radio. | [Binding at the first start](late-binding.md) could not stop an early copy. No protocol can tell two perfect copies apart. |
| [How does a backlog seal?](late-seal.md) | A page is stored once, and seals later by votes alone. Its readings are [held](held-readings.md) meanwhile, so their source may erase them. | Sending a backlog again took the relays and the flash just when both were short. The drone's verdicts [had to learn of late votes](late-votes-at-the-drone.md). |
| [How does the mesh meet an event?](rounds-follow-the-load.md) | Rounds come sooner under load, and [an urgent reading starts one](urgent-readings.md). | With a fixed period, a landslide took the hours before it. |
| [What limits the rate?](bytes-of-a-page.md) | The frames of the busiest relay, so readings travel at their true length and shares are leaner. [Small sites](small-sites-at-speed.md) had limits of their own. A busy survey also [counts its backlog](filling-the-round.md), and lifts one page of it at a time. | Bolder relays sealed less. |
| [How does the office see the readings?](gateway.md) | A gateway asks each round for its whole page, and [the office](office.md) keeps a file of its own. | The gateway's neighbours pay for every page. |
| [Can a microcontroller run it?](whole-mote.md) | The same source runs under MicroPython, and [its bytecodes are counted](processor.md). | The code and the heap are larger than was aimed for. |
| [How does an archive last ten years?](archive-blocks.md) | Closed blocks in one SQLite file, and checking only what is read. | Parquet took half the room, but one borehole touched every file. |
| [How is a borehole described?](site-file.md) | In a file that people edit, to which each payload is bound by a check. | The archive must [keep each version of that file](site-file-in-the-archive.md). |
| [Whose row is it?](records-name-their-origin.md) | A record names its logger and its revision. | Assigning rows by time made a series depend on a mote's clock. |
| [How is a logger's file read?](loggers-described-once.md) | The logger is described once, and its files are only checked. | Each rule that guessed met a real file that it misread. |
| [Who says what is missing?](one-answer.md) | One package, from which every view takes it. | Each view used to work that out for itself, and they disagreed. |
| [How do old flashes carry on?](upgrade.md) | Each old codeword is rewritten as a share. | To fly first and erase would lose what sealed after that flight. |
| [How are faults found?](aimed-torture.md) | By a few large faults on the same motes, and by [records of real daemons](recorded-histories-of-pages.md). | A thousand random seeds passed code that fifteen aimed seasons broke. |

## Every page, by subject

### The code and the store
- [The baseline](baseline.md)
- [How a batch is spread](spreading.md)
- [Thin shares](thin-shares.md)
- [A quorum of a few hundred](quorum.md)
- [Carrying a source's tag](tags.md)
- [A store for a month](month-store.md)
- [Deleting the store of whole codewords](one-store.md)
- [A mote erases a reading only on proof](proof-before-erasure.md)
- [What the flash records for a late seal](held-readings.md)
- [What may free room](what-may-free-room.md)
- [What may push out a page that no flight has fetched](unfetched-pages.md)
- [Where a reading's fate is kept](fates.md)
- [When a pending reading goes again](spreading-again.md)
- [How a source learns that newcomers lack its readings](census.md)
- [Refilling by digests, into a stream of its own](refill-by-digests.md)
- [Playing the months](months.md)

Of designs that have been replaced:

- [Time alone expires nothing](no-expiry-by-the-clock.md)
- [Expiry and a fast crystal](expiry-and-a-fast-crystal.md)
- [Telling a torn write from damage](flash-log.md)
- [A mote that has lost whole blocks](lost-blocks.md)
- [Repair without a claim to be complete](refill.md)

### The round
- [A round of pages that stay open](page-round.md)
- [The round of pages, on motes](pages-on-motes.md)
- [What a turn of pages costs, and how that was cut](pages-tuned.md)
- [Pages in flicker, reboots and overload](pages-in-bad-weather.md)
- [Choosing the round](choosing-the-round.md)
- [The round of pages, on basins that it had not seen](pages-judged.md)
- [Scouts, and what else made bad weather late](scouts.md)
- [Two faults that only a burst shows](bursts.md)
- [The weathers of 0.6.0, and why four were late](weathers-of-0-6-0.md)
- [Sparing the trunk, and mending its cuts](sparing-the-trunk.md)
- [The weathers beside 0.3.0](against-0-3-0.md)
- [How many readings an hour the radio carries](capacity.md)
- [Cheap trials of the weather](weathers.md)
- [A page is counted under one roster](one-roster-for-a-page.md)
- [A page is stored once, and seals later by votes alone](late-seal.md)
- [After a partition, the backlog is stored again](no-top-ups.md)
- [What is promised of a landslide](landslide-promises.md)
- [The landslides of release 0.6.0](landslides-of-0-6-0.md)
- [The bytes and frames of a page](bytes-of-a-page.md)
- [A forest: one large page over many trees](forest.md)
- [Filling the pages of a busy survey](filling-the-round.md)
- [The rate and the energy of release 0.6.0](rate-and-energy.md)
- [Where the time goes](where-the-time-goes.md)
- [Against release 0.5.0](against-0-5-0.md)
- [Why small sites carried so little](small-sites-at-speed.md)
- [Rounds that follow the load](rounds-follow-the-load.md)
- [Urgent readings](urgent-readings.md)
- [When extra rounds must stop](extra-rounds.md)
- [The round's coordination, measured at full size](coordination.md)
- [Who leads: a round that reaches few never displaces one that reaches many](who-leads.md)
- [No frame in vain](no-frame-in-vain.md)
- [A page that is nearly stored is finished](finishing-a-page.md)
- [A backlog drains with rounds that follow each other](draining-a-backlog.md)
- [The long tail, and a round's length](the-long-tail.md)
- [One-way, lossy and deaf links](lossy-links.md)
- [A ledger of frames](ledger-of-frames.md)

Of designs that have been replaced:

- [Rounds on one tree, and how they were made to survive](rounds.md)
- [The round of 0.3.0, and why its count is honest](tree-round.md)
- [The round as an explicit state machine](explicit-states.md)
- [A reading sealed on nobody](twin-tokens.md)
- [Sharing the load](sharing-the-load.md)
- [A dear day, and a mote that sent 1,321 frames](dear-hours.md)
- [Sealing when half of all frames are lost](poor-links.md)
- [Rough ground](rough-ground.md)
- [Grafting](grafting.md)
- [Narrow necks, and finding the other side](necks.md)
- [Why sealing failed on real processes, and not in the simulator](tempo.md)
- [Where seals are still late](where-seals-are-late.md)
- [What each rule is worth](what-each-rule-is-worth.md)

### The radio that sleeps
- [A link layer that a real board can run](csl.md)
- [Each link on its best channel](channels.md)
- [Quiet turns](quiet-turns.md)
- [What an exchange costs](cheap-exchanges.md)
- [Time for each pair, or for the whole mesh](keeping-time.md)
- [A radio with what a real board adds](board.md)
- [If the board is worse than its model](cliffs.md)
- [Can the radio's meter be believed?](radio-meter.md)
- [An independent opinion of the radio: ns-3](ns3.md)
- [Quoting the energy on the reference basins](reference-basins.md)

Of designs that have been replaced:

- [A link layer that sleeps](link-layer.md)
- [The link layer `rendezvous`](rendezvous.md)
- [Sleeping through faults](sleeping-through-faults.md)
- [Rebooting asleep](rebooting-asleep.md)
- [Lagging asleep](lagging-asleep.md)
- [Fading and heavy loss on the radio that sleeps](weather-asleep.md)

### Other people's designs
- [Making the peers fair](peers.md)
- [TSCH with Orchestra, as a peer](tsch.md)
- [Two link layers that poll the channel](link-layer-peers.md)
- [Low-power listening and TSCH on the board](peers-on-the-board.md)

### Clocks and verdicts
- [Dating a loss by the drone's visits](dating-by-visits.md)
- [Dated verdicts, a true deadline, and what a source may lack](dated-verdicts.md)
- [Verdicts and standings that do not depend on the way of flying](verdicts-from-evidence.md)
- [What the drone makes of a late vote](late-votes-at-the-drone.md)
- [A time is true, or is marked with bounds](true-or-marked-times.md)
- [A row for each visit](visit-rows.md)
- [One piece of code says what is missing](one-answer.md)
- [What the page and `load` say of data that is not home](what-is-not-home.md)

Of designs that have been replaced:

- [Time, and when a mote is `current`](time-and-standing.md)
- [The archive's verdicts](archive-verdicts.md)

### The drone and the archive
- [One drone protocol](one-drone-protocol.md)
- [A visit that ends by itself](replayed-visits.md)
- [Flying over real motes](real-flights.md)
- [A flight over thin shares](thin-flight.md)
- [One flight and one decoder](one-flight.md)
- [A plan's speed must allow for a visit's waits](waits-in-a-visit.md)
- [Finding polluted codewords](pollution-search.md)
- [Native row kernels](native-kernels.md)
- [What `fly` asks of its operator](fly-warnings.md)
- [An archive that does not slow with age](archive-blocks.md)
- [Making the archive's commands quick](archive-speed.md)
- [The waits that users notice: a plan, its flight, an export and a merge](waits.md)
- [Merging archives](archive-merge.md)
- [The survey state has six subjects](survey-state.md)
- [A visit has a name](visit-names.md)
- [Held pages are owed](held-pages-owed.md)
- [Changing a running survey](changing-a-survey.md)
- [The simulator is no part of the testbed](simulator-apart.md)

Of designs that have been replaced:

- [Pulling little, and still being sure](pulling.md)
- [Decoding at once](decode-speed.md)
- [Two decoders](two-decoders.md)

### Real devices
- [A mote on a real device](devices.md)
- [A radio that sleeps, for a client](coprocessor.md)
- [Thin shares on real daemons](thin-daemons.md)
- [Daemons on one store](daemons-on-one-store.md)
- [One id, one board](one-id-one-board.md)
- [Upkeep](upkeep.md)
- [An operator's mistakes](operator-mistakes.md)
- [The upgrade from whole codewords](upgrade.md)
- [What an upgrade may erase](erasing-in-an-upgrade.md)
- [Counting the processor, and running under MicroPython](processor.md)
- [A whole mote under MicroPython](whole-mote.md)
- [The mote's files are linked for a board](linking-for-a-board.md)

Of designs that have been replaced:

- [Fit for a small board](small-board.md)
- [Binding an id at its first start](late-binding.md)

### Gateways and the office
- [How a gateway gets every page](gateway.md)
- [The office: where its readings live, and how they are published](office.md)
- [How the office's file keeps what it has acknowledged](office-file.md)
- [When the office calls a mote silent](naming-silences.md)
- [Leads on motes, flights and the archive that were tried](leads-tried-on-the-core.md)
- [Leads on gateways that did not repeat](leads-tried-on-gateways.md)

### Plans, loggers and data
- [Planning: where extra motes help, and one verdict](planning.md)
- [A plan to buy hardware from](hardware-plan.md)
- [A plan for the field](field-plan.md)
- [Small sites that log often](small-sites.md)
- [Telling false ground from true](false-ground.md)
- [An outline's holes, and outlines that are very large](holes-and-large-outlines.md)
- [Missions that both autopilots take, and reading a team's own](missions.md)
- [Loggers' files: one reader, and what it does where a file is unclear](loggers-files.md)
- [A logger is described once, and its files are only checked](loggers-described-once.md)
- [A site file that can be edited, over payloads that cannot](site-file.md)
- [A record names its logger and its revision](records-name-their-origin.md)
- [The archive keeps the site file](site-file-in-the-archive.md)
- [Sites, exports and merges, tried by a second reader](sites-second-reading.md)
- [Real loggers' files, tried by a second reader](real-files.md)
- [The views of what is missing, tried by a second reader](trying-the-views.md)
- [The data in their tools](data-in-their-tools.md)
- [A live page](watch.md)
- [A short manual](short-manual.md)

### Simulators and many machines
- [The simulator: torn writes, speed, and joining a basin up](simulator.md)
- [The simulator's speed](simulator-speed.md)
- [One runner, one table of faults, one log](one-runner.md)
- [Real processes: a clock that the machine can follow](processes.md)
- [A mesh that can be killed and resumed](live.md)
- [Many machines, with no master](hosts.md)
- [One observer in place of the keepers](observer.md)
- [A full window on many machines](full-window.md)
- [The round of pages on many machines](pages-on-many-machines.md)
- [Ten times the motes](scale.md)
- [Second ways of doing things](second-ways.md)

### Checking
- [What was run, on which commit](verification.md)
- [Finding blind sets](adversary.md)
- [A torture that aims, and a monitor](aimed-torture.md)
- [The tortures and the fuzzers of release 0.4.0](closing-tortures.md)
- [The tortures of release 0.6.0](tortures-of-0-6-0.md)
- [A model of standing](model.md)
- [Testing the mote](testing-the-mote.md)
- [Six guards that no test held](guards.md)
- [An independent check of the promises](independent-check.md)
- [An audit from the documents alone](outside-audit.md)
- [One black-box suite](one-black-box-suite.md)
- [A second hunt for breaches of safety](second-hunt.md)
- [A third hunt: operators, clocks, recordings and lost blocks](third-hunt.md)
- [The last breaches of 0.2.0](last-breaches.md)
- [Trying to break the mends of wrong answers](breaking-the-mends.md)
- [Suspicions that were tried](suspects-tried.md)
- [Recorded histories of the new promises](recorded-histories-of-the-new-promises.md)
- [Recorded histories of the new store](recorded-histories-of-the-new-store.md)
- [Recorded histories of the round of pages](recorded-histories-of-pages.md)
- [Held readings, late seals and the office, checked from outside](recorded-landslides.md)
- [Changed settings and the fuller round, checked from outside](recorded-changes.md)
- [Release 0.6.0, checked from outside](recorded-release.md)
- [Upgrades, old bugs, the model and the fuzzers, before 0.6.0](release-checks.md)
- [Recorded histories of release 0.4.0](recorded-histories-of-the-release.md)
- [Recorded histories of the mended families of bugs](recorded-histories-of-the-families.md)
- [The round of pages, checked from outside](closing-checks-from-outside.md)
- [Tests and rules that were replaced](replaced-tests/README.md)
- Checks that had been loosened, judged again: of [the store](loosened-checks-store.md), [the round](loosened-checks-round.md), [flights](loosened-checks-flights.md) and [the black box](loosened-checks-files.md)
- [The manual against the contract](manual-against-contract.md)
- [The time that tests take](test-time.md)
- [A reading test of the manual and the docstrings](reading-test.md)
