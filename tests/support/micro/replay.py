"""Read the records of one kind from a mote's trace."""

from frostline.testbed.traces import records


def records_of(trace, kind):
    with trace.open("rb") as file:
        return [record for record in iter(lambda: records.read(file), ()) if record[0] == kind]
