// What the members' folders show of the scheduled snapshots that would go with a run. See NodeOptions::list_snapshots.
#pragma once

namespace driftwell {

enum class ListedSnapshots {
  whole,  // Each is whole, or has been taken away.
  lost,   // One has lost a file, so the leader will write it again.
  away,   // One is not whole, but a server that does not answer may have the rest.
};

}  // namespace driftwell
