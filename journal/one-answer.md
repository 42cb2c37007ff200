# One piece of code says what is missing

## The problem
In 0.5.0 the live page, its panels, the report, `status`, `fly` and the metrics each worked out for themselves what was missing. A test in a browser found seven places where they disagreed, and five were wrong answers:

- A borehole "has no gap" just above its mote's "Missing: 6 readings". The first asked the archive, and the second the testbed's ledger.
- Rows that one mote lost were called home because another mote had the same payloads.
- The report of a finished run was green while the page said "Sealing has stopped". Only the report of a live mesh asked for the risks.
- Rows that were submitted again were home at the top of the page, and missing below it and in the report. Only the headline subtracted them.
- A borehole's row was red under "No sign of trouble". The table counted gaps, and no risk did.

Two more were of the same kind. `site.gaps` and `site.means` went by the declared interval alone, so a logger that measured faster in an event could lose 157 readings and show 2 (T73). And every view called a survey well between flights, of which nothing is known (A93).

## What was chosen
The package `assessment` lies below `report` and `watch`. Its `View` joins the archive, the site file and the testbed's record. `answer_of(view)` gives the tone, the headline and each risk with its sentences, and a template only loops over those.

- **A row that is home again is a fate,** `HOME_AGAIN`, given once to the ledger by mote and payload. Before, it was a subtraction in one view.
- **The report builds the same `View`** from the record that it has already read. It differs from the page in one fact only: it may have decoded the run's own flights, so it can say what the page calls "not looked at".
- **News has a date,** `known_at`, and lasts for 90 minutes. Good news then turns grey, and bad news stays. A gateway need only move that date on.

### How long news lasts
| option | for | against |
| --- | --- | --- |
| no time at all | never calls an unknown minute well | a real survey is never green, even as the drone lands, and nor would one with a gateway be |
| 90 minutes, the time in which a healthy mesh seals | a gateway hears a round about twice an hour, so one missed round does not turn the page grey | a landslide just after a flight leaves the page green for that long, though with its date |
| 3 hours, the longest that a seal may take | matches the alarm for late seals | twice as long a green for a dead mesh |

These were weighed, and not measured.

### Placing a loss in the logger's time
A mote's numbers say between which two *readings* some are lost, and a gap is in the *logger's* time. A logger hands its rows over in order, so the lost rows lie between the times of the logger's readings on either side (`sites/proven.py`).

| option | why it lost, or won |
| --- | --- |
| Use the times of `missing.csv` | They are when the mote took the readings. A file that goes in at once has one such time for a month of rows. |
| Give no mean to any period before a loss, as `to_xarray` marks `complete` | It is never false, but one lost row costs all earlier means for good, even once the file has been submitted again. |
| Spread the lost rows evenly over the step | An event begins or ends anywhere in it. A row may then lie outside its own gap, in a period that keeps its mean. |
| **The whole step is the gap, less the rows that a second submission has brought** | It costs at most the period on either side. Chosen. |

The first version gave every such gap its count. Two older tests showed that to be a guess: if an older file goes in between two rows and is lost, the numbers look just as they do when a short event between those rows is lost.
Both places are now named, and the second has no count. A count is given only where the mote has one logger and no earlier gap has room for the rows.

A trial on real daemons showed a neighbouring case that the numbers cannot prove. A mote that is buried in the middle of an event leaves no later reading, and its last hour may have a record in every slot.
So where a logger was measuring faster than declared, any gap that its mote may have caused begins straight after the last record.

Where two loggers share a mote, a lost reading may be of either. Charging each loss to both would cost a borehole its annual mean whenever its neighbour lost a row. So a loss is not charged to a logger that is keeping its interval, if the other's empty slots hold all of it.
That is wrong if the first logger had a whole event within one of its steps, lost every row of it, and the other was idle just then. The gap then shows on the other logger, and the mote's `MISSING` is in every view.
That rule has since been [deleted](trying-the-views.md#a-loss-on-a-shared-mote).

### The chart of a long record
It drew 1,500 means whatever the zoom, and they passed over short gaps. Sending every record would cost a browser a million points for ten years of five-minute rows. Drawing every nth record aliases the daily cycle.
The page now tells the server what it has zoomed in to. The server sends records inside that window and means outside it, and no mean spans a gap.

### The token
A cookie, as Jupyter sets one, would be sent to every port of 127.0.0.1, and so to other users' servers. The page instead reads the token from its own address, and sends it as a header.
Prometheus needs a token that outlasts a restart, hence `--token-file`. An option that took the token itself would show it to every user in the list of processes.

### Whether the mesh was sealing
`fly` and `status` each had a rule for this, and both counted whole hours: any sealed reading in the hour that began over three hours before the flight showed that the mesh seals.
On real daemons that let `fly` exit with 0 after a wait of three and a half hours. The one rule (`assessment/sealing.py`) now goes by each reading's own time, and ignores a stamp from after the flight.
