"""Each of the checker's findings as a sentence for someone who has not read docs/promises.md."""

from frostline.formats.survey import Survey


def in_plain_words(survey: Survey) -> dict[str, str]:
    """A plain sentence for each promise, by the `promise` of its finding."""
    return {
        "1": f"A reading is called sealed only once at least {survey.holders:,} other motes, spread across"
        " the basin, hold a share of it.",
        "2": f"Any {survey.quorum:,} surviving motes give back every reading sealed in the last"
        f" {survey.window_hours:,} hours.",
        "3": "A mote takes a reading or refuses it aloud, and always tells what became of it.",
        "4": "Every value that comes home is exact, and no hour is called complete if it is not.",
        "5": "A mote that was restarted, damaged or given a wrong clock spoils no reading.",
        "6": "No mote uses more than its fixed share of storage and radio.",
        "7": "While enough motes are in touch, readings seal within hours.",
        "8": "With a gateway, the office has the readings within an hour, and knows which motes are silent.",
        "+": "A mote that lost data is not counted on until it has caught up.",
        "A": "The drone's archive holds only exact values, and names any hour that may lack some.",
        "R": "The simulated radio kept to what a real one can do.",
    }
