// Reads a request's parameters. Whatever is wrong with one is a 400 that says what to change.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "env/http.h"
#include "proto/query_tasks.pb.h"
#include "query/answers/lists.h"

namespace driftwell {

constexpr size_t kMaxIds = 100'000;
// As text, in a request's body. numpy.savetxt takes 26 bytes for each on Windows.
constexpr size_t kMaxIdBytes = 27 * kMaxIds;

class Parameters {
 public:
  // Keeps the reference.
  explicit Parameters(const HttpRequest& request) : request_(request) {}

  std::optional<std::string> text(const std::string& name);
  // Separated by commas. Empty if the parameter is absent.
  std::vector<std::string> words(const std::string& name);
  // The first of `options` if the parameter is absent.
  std::string choice(const std::string& name, const std::vector<std::string>& options);
  // Any of `options`, in their order. Empty if the parameter is absent.
  std::vector<std::string> choices(const std::string& name, const std::vector<std::string>& options);

  // `form` names the numbers, such as "x,y,z". They are all there, or none is if the parameter is absent.
  std::vector<double> numbers(const std::string& name, const std::string& form);
  std::optional<double> positive(const std::string& name);
  std::vector<uint64_t> wholes(const std::string& name, uint64_t least, uint64_t most);
  std::optional<uint64_t> whole(const std::string& name, uint64_t least, uint64_t most);

  // From `sphere`, `box`, `types`, `sample`, `galaxy`, `id_range`, the groups, `cut` with its frame, and `ids` or the
  // body.
  pb::Selection selection();
  // The ranges of IDs in `sources`, rising. A query that uses them itself must read them before its selection.
  google::protobuf::RepeatedPtrField<pb::Selection::IdRange> sources();
  // From `since` and `sources`, which say where groups come from.
  pb::Selection::Groups origins();
  // From `ids` and the body. Sorted, and without repeats.
  std::vector<uint64_t> ids();

  // The coordinates in `points`, and then those of the body.
  std::vector<double> points(size_t most_numbers);

  bool was_asked_for(const std::string& name) const { return known_.contains(name); }
  // Refuses any parameter that has not been asked for, since a misspelt one would otherwise be ignored in silence.
  void finish() const;

 private:
  std::vector<uint64_t> named_ids(const std::string& name, uint64_t least);
  void read_id_range(pb::Selection& selection);
  void read_groups(pb::Selection& selection);

  const HttpRequest& request_;
  std::set<std::string> known_;
};

}  // namespace driftwell
