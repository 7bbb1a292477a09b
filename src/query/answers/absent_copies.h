// Decides whether a file of a snapshot that is short of a copy gets another now. A short absence must not have all that
// the server stores copied. A listing cannot show what a silent server has, so only an earlier one can tell whether a
// copy is away or lost.
#pragma once

#include "query/answers/snapshot_sets.h"

namespace driftwell {

// A *mark* stands for a set of files. It is the exclusive or of their checksums, so in that of several servers' marks,
// a file that two of them have cancels out. The catalogue has each server's, so that later leaders know them too.
using Marks = std::map<ServerId, uint64_t>;
void add_marks(RunId run, const SnapshotListing& listing, Marks& marks);
// Whether the files of which one copy is `listed` are exactly those whose other copies the absent servers had.
bool are_other_copies_on(const std::set<ServerId>& absent, const Marks& listed, const Marks& noted);

// Which servers had each file of a run when it was last seen with all its copies.
class LastSeenCopies {
 public:
  // `short_of_a_copy` has those of the listed files that are in only one lab. Removes each from it whose other copies
  // were last seen on the `expected` servers. All the rest have lost a copy, or may have.
  void keep_only_lost(const SnapshotListing& listing, const std::set<ServerId>& expected,
                      std::vector<ListedFile>& short_of_a_copy);
  // Also removes those of which one copy is listed, since the marks have shown that the others are on those servers.
  void excuse_lone_copies(const SnapshotListing& listing, const std::set<ServerId>& expected,
                          std::vector<ListedFile>& short_of_a_copy);

 private:
  std::map<std::string, std::set<ServerId>> holders_;
};

}  // namespace driftwell
