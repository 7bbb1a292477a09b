// The pool's signed records and its members, as the first server to answer knows them, and the means to add a record.
#pragma once

#include "cli/admin/remote_pool.h"
#include "platform/trust/access_list.h"

namespace driftwell {

class AccessEditor {
 public:
  using Member = pb::AccessReport::Member;

  // Throws InputError unless `pool` has the pool's own key.
  explicit AccessEditor(RemotePool& pool);

  const AccessList& access() const { return access_; }
  const std::vector<Member>& members() const { return members_; }

  // Learns every record and member that the pool has committed. That needs a leader.
  void catch_up();
  // Learns the records of each member that answers. That needs none.
  void ask_every_member();

  // The note for a record that replaces any earlier one of its name.
  pb::Command::Note sign(pb::AccessRecord record) const;
  // Returns once a majority has stored the note, and it will reach every server. Every member that takes part in the
  // pool has it by then. If there are others, the result says for how long they have at least been absent.
  std::optional<std::chrono::milliseconds> commit(const pb::Command::Note& note);
  // Gives the record to each of these servers directly, and returns the URLs of those that took it.
  std::vector<std::string> deliver(const pb::Command::Note& note, const std::vector<Member>& servers) const;
  // The same, although their certificates are revoked. Nothing that they answer is used.
  void deliver_to_revoked(const pb::Command::Note& note, const std::vector<Member>& servers) const;
  // Raises an alert, or with no text withdraws it. The servers are told directly, so a hostile leader cannot hide it.
  void publish_alert(const std::string& name, const std::string& text);

 private:
  void take(const HttpResponse& response);
  bool deliver_to(const Member& server, const Bytes& record, bool is_revoked = false) const;

  RemotePool& pool_;
  AccessList access_;
  std::vector<Member> members_;
};

}  // namespace driftwell
