"""After a revocation, slices that belong to no commit should take no room."""

from cluster.test_false_copies import (INVENTED_SLICE, all_kept_slices, first_slice, lead_and_order_copies, renamed,
                                       versions_of)
from support.hostile import pool_with_hostile_lab, revoke_and_require_recovery
from support.known_issue import known_issue
from support.program import wait_until


def test_invented_slices_are_deleted(tmp_path):
    def invented():
        return [stored for stored in all_kept_slices(labs) if stored.info.slice == INVENTED_SLICE]

    with pool_with_hostile_lab(tmp_path, True) as labs:
        slices = all_kept_slices(labs)
        lead_and_order_copies(labs, [renamed(first_slice(slices), version) for version in versions_of(slices)])
        assert invented()
        revoke_and_require_recovery(labs)
        with known_issue("more-harm-outlasts-a-revocation"):
            wait_until(lambda: not invented(), "their deletion", 20)
