#pragma once

namespace driftwell {

// What a server does with the steps that become the latest (`--sorted-steps`). See journal/visited-steps.md.
enum class SortedSteps {
  // Their owners sort them in memory, and write those that visitors still need when the memory runs out.
  disk,
  // Off by default. Only the slices that are scanned often are written, which on the working day saves about 20 bytes a
  // particle every 12 s. Queries then read the others from their logs, which costs more CPU time than the writing did.
  // Turn it on if writes are dear.
  memory,
  // Off by default. They are sorted only on demand, and `latest` lags by 3 s and not 14. It rebuilds even more slices.
  // Turn it on, on every server, if a fresh step matters more than the time of wide queries.
  none,
};

}  // namespace driftwell
