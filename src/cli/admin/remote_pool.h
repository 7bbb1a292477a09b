// A live pool, as an operator's commands reach it over HTTP.
//
// With an operator's key, every request is signed and no secret is sent. With only a token, the pool can be read but
// not changed, and this class sends the token to no URL but the one that the user gave.
#pragma once

#include <CLI/CLI.hpp>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "cli/admin/pool_folder.h"
#include "cli/run_choice.h"
#include "platform/http/http_client.h"
#include "proto/pool.pb.h"
#include "proto/trust.pb.h"

namespace driftwell {

inline bool is_url(const std::string& text) { return text.find("://") != std::string::npos; }

// Adds --pool, whose value is for RemotePool.
CLI::Option* add_pool_option(CLI::App& command, std::string& pool);

// What all attempts at one command have in common. By it the leader knows a repetition.
struct OrderStamp {
  static OrderStamp fresh();

  uint64_t order = 0;
  std::optional<std::chrono::system_clock::time_point> date;  // Without it, each attempt has its own.
};

// For a client that signs every request with the key.
HttpClientConfig signing_config(const std::string& url, const pb::OperatorKey& key, const OrderStamp& stamp = {});

class HostCertifier;

// Methods throw InputError if the pool refuses, and Error if it cannot be reached.
class RemotePool {
 public:
  // `pool` is the operator's folder, or a URL. A URL needs either DRIFTWELL_KEY, which names that folder or a second
  // operator's key file, or DRIFTWELL_TOKEN. For HTTPS, DRIFTWELL_CA names the pool's certificate.
  explicit RemotePool(const std::string& pool);
  // For a lab's administrator, who signs with the lab's invitation. Without a URL it asks the invitation's seeds.
  RemotePool(const pb::Invitation& invitation, const std::string& url);

  // A client for a URL that a member has named. It needs a key. Throws InputError for a URL with plain HTTP, unless the
  // user's own way to the pool is also plain, and also on loopback or also off it.
  HttpClient client(const std::string& url) const;
  // The server that answered last.
  HttpClient client() const { return HttpClient(config_for(urls_.front())); }
  // The other known servers. They give up on one that is dark as soon as `request` does.
  std::vector<HttpClient> other_clients() const;
  // The next `request` begins with another server, if one is known.
  void turn_to_next_server();
  // Adds members' URLs to those that `request` tries, apart from those that `client` would refuse.
  void also_try(const std::vector<std::string>& urls);

  // No request goes to the servers with these names any more, from this command or from a later one with the pool's
  // folder. Other `members` take their places among the seeds.
  void turn_from(const std::set<std::string>& names, const std::vector<pb::AccessReport::Member>& members);

  const pb::OperatorKey& key() const;
  // Empty unless the key is a submitter's.
  std::string submitter() const { return key_ && key_->is_submitter() ? key_->name() : ""; }
  // The operator's folder, if the key comes from it.
  const std::optional<PoolFolder>& folder() const { return folder_; }

  // With that folder, each request certifies its server's host if need be (host_certifier.h). This does so for all
  // members, and is for the commands after which other clients are likely to come.
  void certify_newcomers() const;
  // These servers' claims to hosts then keep no other from being certified. Call it before the first request.
  void distrust(std::function<bool(const pb::AccessReport::Member&)> is_distrusted);

  // Tries each known server in turn, for as long as an election may take. One server's 401 is not final, since its
  // clock may be wrong.
  HttpResponse request(const std::string& method, const std::string& target, ByteView body = {},
                       const OrderStamp& stamp = {});

  // Gives the command a serial number if it needs one and has none, and has a deletion sum up the earlier ones.
  // `command` does this itself.
  void order_after_earlier_orders(pb::Command& command);
  // Returns what the leader says, once a majority has stored the change.
  std::string command(pb::Command command, OrderStamp stamp = OrderStamp::fresh());
  // Gives the run that is about to be submitted an ID that the pool takes from this key.
  void choose_id(pb::Run& run);
  // Returns once the pool has gone on. The order ranks above the last one, whatever the date of that.
  void trust_disks();
  // From now on the servers take and keep the first step of this run.
  // Call it often during the upload, or the pool deletes that. Most of those calls send nothing.
  void expect_run(const pb::Run& run, uint64_t particles);
  // These three have every change that was confirmed before the call.
  pb::ClusterConfig config();
  pb::ClusterConfig config_about(RunId run);  // Its other runs are only the hidden ones.
  RunList runs();
  // This one needs nothing of the leader.
  pb::ClusterConfig last_known_config();

 private:
  HttpClientConfig config_for(const std::string& url, const OrderStamp& stamp = {}) const;
  void check_member_url(const std::string& url) const;
  HttpClient impatient_client(const std::string& url, const OrderStamp& stamp = {}) const;
  // Later requests go to the server that has answered this one.
  HttpResponse get_from_any(const std::string& target);

  std::vector<std::string> urls_;
  bool has_chosen_server_ = false;
  std::vector<ServerUrl> given_;  // What the user or the pool's folder named, as opposed to a member.
  std::optional<PoolFolder> folder_;
  std::shared_ptr<HostCertifier> certifier_;  // Set if `folder_` is.
  std::optional<pb::OperatorKey> key_;
  std::string token_;     // Empty if there is a key.
  pb::Run origin_of_id_;  // The seed and the least number of the last run that `choose_id` has seen.
  RunId expected_run_ = 0;
  std::chrono::steady_clock::time_point announced_;
};

}  // namespace driftwell
