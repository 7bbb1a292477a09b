// The Consensus interface on real etcd. A member is a folder, a gate, an etcd process and a client of that process.
#pragma once

#include <memory>

#include "env/consensus.h"
#include "env/runtime.h"
#include "platform/etcd/etcd_config.h"

namespace driftwell {

struct Introduction;

class EtcdConsensus final : public Consensus {
 public:
  // Deletes what earlier members left in the folder. Throws Error if etcd is not installed.
  EtcdConsensus(Clock& clock, EtcdConfig config);
  ~EtcdConsensus() override;

  void found(uint64_t generation, const std::string& address) override;
  void join(uint64_t generation, const std::string& address, const std::vector<EtcdMember>& members) override;
  void stop() override;
  bool is_running() override;
  void admit(const std::map<ServerId, std::string>& servers) override;

  void swap(const Bytes& expected, const Bytes& head, const Keys& changes,
            std::function<void(std::optional<Bytes>)> done) override;
  void read_all(std::function<void(std::optional<Keys>)> done) override;

  void list_members(MembersCallback done) override;
  void add_learner(const std::string& address, MembersCallback done) override;
  void promote(uint64_t member, MembersCallback done) override;
  void remove(uint64_t member, MembersCallback done) override;

 private:
  struct Member;

  void open_member(uint64_t generation);
  void start_learner(const std::string& address, const Introduction& introduction);
  void later(std::weak_ptr<Member> member, Duration delay, Task task);
  void stop_if_it_fails(const Task& action);

  template <class Answer, class Request>
  void call(const char* method, const Request& request, std::function<void(std::optional<Answer>)> done);
  template <class Answer, class Request>
  void call_for_members(const char* method, const Request& request, MembersCallback done);

  Clock& clock_;
  const EtcdConfig config_;
  std::map<ServerId, std::string> admitted_;
  std::shared_ptr<Member> member_;  // Null unless one runs. Timers and other threads hold only weak pointers to it.
};

}  // namespace driftwell
