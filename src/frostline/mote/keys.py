"""The *mesh key*, which all motes share, and how a mote changes to a new one (docs/design.md).

Only the drone hands out a key, encrypted under each mote's own. A mote keeps it as its *next* key, and goes
on with the old one. It changes over when the drone says so, or at the first frame that is authentic under the
next key. So the mesh is split between two keys only for the minutes that this takes to spread, however long
the flight was.

Whoever holds the old key can give a mote a false roster, which must not reach others under the new one. So a
mote takes a key only together with the drone's own roster, and takes no roster from neighbours until it uses
that key.

A mote is *in doubt* if its newest key may be on flash that it cannot read. It then uses no key, and so stays
out of the mesh, until the drone has met it or a boot can read everything.
"""

from collections.abc import Callable
from contextlib import suppress

from frostline.formats.config import MoteConfig
from frostline.formats.limits import MESH_KEY_BYTES, mac
from frostline.formats.records import KeyRecord
from frostline.formats.visit import KeyGrant, KeyReport
from frostline.mote.events import KeyChanged, Telemetry
from frostline.mote.link.layer import LinkLayer
from frostline.mote.roster import RosterStore, digest_of
from frostline.mote.state import State


class MeshKeys:
    """The mesh key that this mote uses, and the next one if the drone has handed it over.

    `on_change` is called at a change of key, and is told whether the mesh had changed over without this mote.
    """

    def __init__(
        self,
        config: MoteConfig,
        store: State,
        roster: RosterStore,
        layer: LinkLayer,
        telemetry: Telemetry,
        on_change: Callable[[bool], None],
    ) -> None:
        self._config = config
        self._store = store
        self._roster = roster
        self._layer = layer
        self._telemetry = telemetry
        self._on_change = on_change
        saved = store.keys
        self._epoch = saved.epoch
        self._next_epoch = saved.next_epoch  # the same as `_epoch` if there is no next key
        self.key = saved.keys[:MESH_KEY_BYTES] or config.mesh_key
        self._give_to_layer()
        layer.next_key = saved.keys[MESH_KEY_BYTES : 2 * MESH_KEY_BYTES]  # a damaged record may hold more

    def _give_to_layer(self) -> None:
        is_in_doubt = self._store.store.are_keys_in_doubt
        lone_key = mac(self._config.own_key, b"alone", b"", MESH_KEY_BYTES)  # which no other mote has
        self._layer.mesh_key = lone_key if is_in_doubt else self.key

    def review(self) -> None:
        """Check whether a newer key may be in a part of the flash that cannot be read, and save the keys
        again.

        Call this after a boot, or after a failure of the flash. May raise `OSError`.
        """
        self._store.store.review_keys()
        self._follow_doubt()
        self._store.save_keys(KeyRecord(self._epoch, self._next_epoch, self._packed()))

    def end_doubt(self) -> None:
        """End any doubt that this mote has the newest key, so that it can rejoin the mesh.

        Call this once a drone with an up-to-date archive has handed over any key that the mote lacked.
        """
        if self._store.store.are_keys_in_doubt:
            self._store.store.end_doubt_of_keys()
            self._follow_doubt()
            self.save()

    def _follow_doubt(self) -> None:
        if self._layer.mesh_key != self.key and not self._store.store.are_keys_in_doubt:
            self._give_to_layer()
            self._on_change(True)

    def _packed(self) -> bytes:
        """The keys' bytes as they are saved on flash. They are empty while there is only the
        provisioned key.
        """
        return self.key + self.next_key if self._next_epoch else b""

    @property
    def next_key(self) -> bytes:
        """The key that the mote will change to, or b"" if it has none."""
        return self._layer.next_key

    def take_grant(self, grant: KeyGrant) -> KeyReport:
        roster = self._roster
        is_new = grant.epoch > self._next_epoch
        if not grant.body and self._epoch < grant.epoch == self._next_epoch:
            self._layer.next_key, self._next_epoch = b"", self._epoch
        elif is_new and digest_of(roster.parts()) == grant.roster_digest:
            roster.forget_arriving()
            self._layer.next_key = grant.key_for(self._config.own_key)
            self._next_epoch = grant.epoch
        elif is_new and grant.roster_version <= roster.version and roster.is_as_visit_found_it:
            # One that came since the opening may be true, and newer than a grant that comes late or again.
            with suppress(OSError):
                roster.discard()
        if grant.is_in_use and self._epoch < grant.epoch == self._next_epoch:
            if is_new:
                with suppress(OSError):
                    self._store.holdings.withhold()
            self.use_next(is_late=is_new)
        self.save()
        ids = max(roster.least_ids, self._store.ids)
        return KeyReport(self._next_epoch, roster.version, ids, self._epoch, roster.digest)

    def use_next(self, is_late: bool = False) -> None:
        self._epoch = self._next_epoch
        self.key = self.next_key
        self._give_to_layer()
        self._layer.next_key = b""
        self.save()
        self._telemetry.report(KeyChanged(self._epoch, is_late))
        self._on_change(is_late)

    def save(self) -> None:
        """Save the keys on flash. If the flash fails, they stay in RAM until it works.

        A boot in between then loses them, as a rollback of the flash would.
        """
        with suppress(OSError):
            self._store.save_keys(KeyRecord(self._epoch, self._next_epoch, self._packed()))
