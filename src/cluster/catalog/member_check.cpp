#include "cluster/catalog/member_check.h"

#include <algorithm>
#include <set>
#include <unordered_map>

#include "cluster/consensus/quorum.h"

namespace driftwell {
namespace {

using Config = pb::ClusterConfig;
using Request = pb::Command::SignedRequest;

// For a server's description and for a lab's certificate, which take a few hundred bytes.
constexpr size_t kMaxEnrolmentBytes = 4096;

class MemberRules {
 public:
  explicit MemberRules(const CheckBasis& past) : past_(past) {}

  void check_members(const Config& next, const AccessRecords& records) const {
    std::unordered_map<ServerId, const pb::MemberEntry*> members;
    std::unordered_map<std::string_view, uint32_t> listed_of_lab;
    for (const pb::MemberEntry& member : next.members()) {
      const pb::Server& server = member.server();
      require(members.emplace(server_id(server.name()), &member).second, "{:?} is listed twice", server.name());
      const uint32_t earlier = listed_of_lab[server.lab()]++;
      if (!member.has_enrolment()) {
        const auto is_it = [&](const pb::MemberEntry& old) {
          return old.server().name() == server.name() && !old.has_enrolment() && are_equal(old.server(), server);
        };
        require(past_.allows_unsigned || std::ranges::any_of(old_.members(), is_it), "no lab has signed for {:?}",
                server.name());
        continue;
      }
      const uint32_t index = member.enrolment().certificate_index();
      require(std::cmp_less(index, next.lab_certificates_size()), "{:?} has no certificate", server.name());
      check_enrolment(server, member.enrolment(), next.lab_certificates(static_cast<int>(index)), earlier);
      if (member.state() == pb::MemberEntry::LEAVING) {
        check_still_leaving(next, server.name());
      } else {
        check_not_removed(next, server, member.enrolment());
      }
    }

    check_removals(next, records);
    for (const pb::MemberEntry& old : old_.members()) {
      const auto* found = find_in(members, server_id(old.server().name()));
      require((found && goes_on(old, **found)) || past_.allows_unsigned || may_go(old, next, records),
              "no operator has removed {:?}", old.server().name());
    }
  }

  // `earlier` is how many servers of the same lab are listed before this one.
  void check_enrolment(const pb::Server& server, const pb::Enrolment& enrolment, const std::string& lab_certificate,
                       uint32_t earlier) const {
    require(
        std::max({server.ByteSizeLong(), lab_certificate.size(), enrolment.signature().size()}) <= kMaxEnrolmentBytes,
        "the description or the certificate of {:?} is too long", server.name());
    const uint32_t allowed = signatures_.read_enrolment(server, enrolment, lab_certificate);
    require(earlier < allowed, "the lab {} already has the {} servers that its invitation allows", server.lab(),
            allowed);
  }

  void check_not_removed(const Config& config, const pb::Server& server, const pb::Enrolment& enrolment) const {
    const Request* removal = find_in(config.removals(), server.name());
    require(!removal || enrolment.signed_at() >= signatures_.read_order(*removal).serial,
            "{:?} was removed after it had started; if it is to join again, start it anew", server.name());
  }

  // Whether the order is later than the last one that removed this server, and so has not been used before.
  bool is_new_removal(const std::string& name, const Request& request) const {
    const Order order = past_.read_order(request);
    require(order.command.has_remove() && order.command.remove() == name, "no operator has removed {:?}", name);
    const pb::MemberEntry* member = order.lab.empty() ? nullptr : find_member(old_, server_id(name));
    require(!member || !has_vote(*member) || member->server().lab() == order.lab, "another lab has removed {:?}", name);
    const Request* last = find_in(old_.removals(), name);
    return !last || order.serial > signatures_.read_order(*last).serial;
  }

 private:
  // A leaving member still counts in one majority, so one that has gone must not come back as leaving.
  void check_still_leaving(const Config& next, const std::string& name) const {
    const auto is_it = [&](const pb::MemberEntry& old) { return old.server().name() == name; };
    const Request* removal = find_in(next.removals(), name);
    require(past_.allows_unsigned || std::ranges::any_of(old_.members(), is_it) ||
                (removal && is_new_removal(name, *removal)),
            "{:?} has left already", name);
  }

  // A hostile lab can sign any number of removals, so they may be dropped once it has been revoked.
  void check_removals(const Config& next, const AccessRecords& records) const {
    for (const auto& old : old_.removals()) {
      if (next.removals().contains(old.first)) continue;
      require(records.contains({pb::AccessRecord::LAB, signatures_.read_order(old.second).lab}),
              "it forgets that {:?} was removed", old.first);
    }
    for (const auto& [name, request] : next.removals()) {
      const Request* old = find_in(old_.removals(), name);
      require((old && are_equal(*old, request)) || is_new_removal(name, request), "it has an old removal of {:?}",
              name);
    }
  }

  // A member that is joining or leaving counts in only one of the two majorities, so that is as good as removing it.
  static bool goes_on(const pb::MemberEntry& old, const pb::MemberEntry& member) {
    return member.server().name() == old.server().name() && member.server().lab() == old.server().lab() &&
           has_vote(member) && (member.state() == pb::MemberEntry::ENROLLED || member.state() == old.state());
  }

  bool may_go(const pb::MemberEntry& old, const Config& next, const AccessRecords& records) const {
    const std::string& name = old.server().name();
    const Request* removal = find_in(next.removals(), name);
    // A record that has been replaced may have been a revocation that was withdrawn since.
    const auto revokes_it = [&](const AccessRecords::key_type& key) {
      const pb::AccessRecord* record = find_in(records, key);
      const pb::AccessRecord* old_record = find_in(past_.records, key);
      return record && (record->revoked() || !old_record || record->serial() > old_record->serial());
    };
    return !has_vote(old) || old.state() == pb::MemberEntry::LEAVING || (removal && is_new_removal(name, *removal)) ||
           std::ranges::any_of(record_keys_of(old.server()), revokes_it);
  }

  const CheckBasis& past_;
  const Config& old_ = past_.committed;
  Signatures& signatures_ = past_.signatures;
};

// Whether the configuration lists the server with this key.
bool has_key_of(const Config& config, const pb::Server& server) {
  return std::ranges::any_of(config.members(), [&](const pb::MemberEntry& member) {
    return member.server().credential() == server.credential() && member.server().name() == server.name();
  });
}

}  // namespace

void require_signed_members(const CheckBasis& past, const Config& next, const AccessRecords& records) {
  MemberRules(past).check_members(next, records);
}

std::string check_deadlines(const Config& committed, const Config& accepted, const Config& next, Duration age,
                            Signatures& signatures) {
  return objection_of([&] {
    // An honest leader may give up a removal or a new key that was only accepted.
    std::set<std::pair<std::string_view, std::string_view>> keys;
    for (const Config* known : {&committed, &accepted}) {
      for (const pb::MemberEntry& member : known->members()) {
        keys.emplace(member.server().name(), member.server().credential());
      }
    }
    for (const pb::MemberEntry& member : next.members()) {
      const pb::Server& server = member.server();
      const uint32_t index = member.enrolment().certificate_index();
      if (keys.contains({server.name(), server.credential()}) || !member.has_enrolment()) continue;
      require(std::cmp_less(index, next.lab_certificates_size()) &&
                  !signatures.had_expired(next.lab_certificates(static_cast<int>(index)), age),
              "the invitation of {:?} had expired before it was enrolled, by this server's clock", server.name());
    }
  });
}

std::string check_enrolment(const Config& config, const pb::Server& server, const pb::Enrolment& enrolment,
                            Signatures& signatures) {
  return objection_of([&] {
    uint32_t earlier = 0;
    for (const pb::MemberEntry& member : config.members()) {
      if (member.server().name() == server.name()) break;
      if (member.server().lab() == server.lab()) ++earlier;
    }
    const CheckBasis no_past(Config::default_instance(), signatures);
    const MemberRules rules(no_past);
    rules.check_enrolment(server, enrolment, enrolment.lab_certificate(), earlier);
    rules.check_not_removed(config, server, enrolment);
    require(has_key_of(config, server) || !signatures.had_expired(enrolment.lab_certificate(), {}), "{}",
            kInvitationExpired);
    require(has_key_of(config, server) || !signatures.was_ended(enrolment.lab_certificate()), "{}", kInvitationEnded);
  });
}

std::string check_removal(const Config& config, const std::string& name, const Request& order, Signatures& signatures) {
  return objection_of([&] {
    const CheckBasis past(config, signatures);
    require(MemberRules(past).is_new_removal(name, order), "that order has removed {} once already", name);
  });
}

}  // namespace driftwell
