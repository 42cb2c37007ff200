"""Facts of the survey, for whoever reads an archive without the survey's file."""

from collections.abc import Sequence

from msgspec import Struct

from frostline.formats.survey import Survey


class Facts(Struct):
    """The survey's sizes, and a few other facts.

    A size is 0 if only an earlier release has flown. In a merge, the highest value of each stands.
    """

    window_s: int = 0  # the first. sizings.py has any longer one
    quorum: int = 0
    flash_bytes: int = 0
    deployed: int = 0
    layouts_mended: int = 0  # how often motes were renamed or moved, so that no merge takes that back
    numbered_s: int | None = None  # readings from this time on have numbers (numbered.py)

    def note_survey(self, survey: Survey) -> None:
        self.window_s, self.deployed = int(survey.windows.first_s), survey.deployed
        self.quorum, self.flash_bytes = survey.quorum, survey.flash_bytes

    def note_mended_layout(self) -> None:
        self.layouts_mended += 1

    def note_numbered(self, since_s: int) -> None:
        self.numbered_s = since_s

    def merge(self, teams: Sequence["Facts"]) -> None:
        for name in self.__struct_fields__:
            values = (getattr(team, name) for team in teams)
            setattr(self, name, max((one for one in values if one is not None), default=None))
