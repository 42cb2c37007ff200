"""Ways to spoil a record whose settings were changed. Each raises IndexError on one whose were not."""

from checks.history.record import some


def _told(record):
    """What each flight said of the change."""
    return some(
        [change for flight in record.of("flight") if (change := (flight["facts"] or {}).get("change"))]
    )


def _hand_nothing_over(record):
    for change in _told(record):
        change["motes_without"], change["motes_with"] = change["motes_with"], []


def _take_nothing(record):
    if _told(record):
        record.logs = {name: log.replace("Resized", "") for name, log in record.logs.items()}


def _promise_the_old_window(record):
    for change in _told(record):
        change["promised_window_hours"] = record.of("survey")[0]["window"]


def _take_the_window_back(record):
    *_, before, last = _told(record) * 2
    before["promised_window_hours"] = 999
    last["motes_without"] = []


OF_CHANGES = {
    "O32 a longer window lapses only for a mote that has lost it": _take_the_window_back,
    "O31 a visit hands a change over": _hand_nothing_over,
    "O31 a mote that is said to have a change has it": _take_nothing,
    "O32 a longer window waits for every mote": _take_nothing,
    "O32 a flight over all motes promises the new window": _promise_the_old_window,
}
