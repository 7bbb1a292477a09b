// Staged situations (staging.h) in which the pool is short of disk space, memory or time for the steps that it must
// recompute. Each has a function that prepares a scenario whose servers are each in a lab of their own, and one that
// plays it.
#pragma once

#include "tests/sim/staging.h"

namespace driftwell::sim {

// Gives the pool the product's own timing and stores, disks of so many bytes for each particle, and a merger that the
// disks need not have been able to accept.
void prepare_small_disks(Scenario& scenario, uint64_t disk_bytes_per_particle);
// All but three servers are lost one after another, and removed by force. The run must go on.
void lose_all_but_three(const Actors& actors);
// The same, and then a reader asks for a step that has left the disks.
void read_after_losing_all_but_three(const Actors& actors);
// In a healthy pool, a reader asks three times for a step that was shown 25 s before.
void read_shown_steps_late(const Actors& actors);

// Another program fills the disks, so that waypoints give way. No server may have promised that they would stay.
void fill_disks_under_waypoints(const Actors& actors);

// Two labs, of which the second has one server with a tiny disk.
void prepare_a_tiny_second_lab(Scenario& scenario);
// That disk fails, and is enlarged while its server rests. A submission must then be accepted.
void enlarge_a_resting_disk(const Actors& actors);

// The run takes two thirds of the servers' memory.
void prepare_tight_memory(Scenario& scenario);
void replay_beside_a_large_run(const Actors& actors);

// A run with scrambled plans that keeps every 16th step.
void prepare_many_kept_steps(Scenario& scenario);
// Two disks take most of the kept steps of five minutes with them.
void lose_minutes_of_kept_steps(const Actors& actors);

// A submitter replaces its run, and resumes it once the pool has let its steps go.
void bring_back_a_submitters_run(const Actors& actors);

}  // namespace driftwell::sim
