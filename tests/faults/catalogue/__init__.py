"""The faults. Each starts from a healthy pool, does its harm, waits for what the documents promise, and repairs.

With 7 servers in 3 labs, any one lab is a minority. The balancer is scrambled, so slices are always on the move.
"""

from faults.catalogue import crashes, disks, network, outages, rows, voters

GROUPS = {
    "crashes": [crashes.kill_worker, crashes.kill_leader, crashes.cut_voters_power, crashes.cut_leaders_power,
                crashes.cut_labs_power, crashes.crash_during_recovery, crashes.terminate],
    "pauses": [crashes.pause_worker, crashes.pause_leader, crashes.pause_leaders_lab, crashes.stutter],
    "voters": [voters.kill_one_voter, voters.kill_every_voter, voters.pause_leaders_in_turn,
               voters.lose_voters_in_turn],
    "partitions": [network.cut_off_leader, network.cut_off_lab, network.cut_off_voters, network.split_by_lab,
                   network.kill_majority],
    "links": [network.deafen_leader, network.mute_anyone, network.cut_link_between_workers, network.cut_link_to_leader,
              network.flap, network.lose_packets, network.make_lab_lossy],
    "disks": [disks.return_on_old_disk, disks.return_on_empty_disk, disks.return_on_damaged_disk,
              disks.damage_live_disk, disks.fill_disk, disks.break_disk, disks.fill_leaders_disk],
    "outages": [outages.black_out, outages.black_out_during_recovery, outages.black_out_with_old_lab],
    "copies": [outages.black_out_while_copies_lag],
    "losses": [outages.lose_both_holders_for_a_while, outages.destroy_both_holders],
}

# These need more than 64 servers, in nine labs or so.
ROWS = [rows.lose_go_betweens, rows.cut_lab_from_lab, rows.cut_lab_within, rows.cut_scattered_links,
        rows.cut_off_bare_minority, rows.black_out_with_bare_majority_first]
