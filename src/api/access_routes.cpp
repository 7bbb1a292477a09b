#include "api/access_routes.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "platform/proto_json.h"
#include "query/answers/parameters.h"

namespace driftwell {
namespace {

constexpr size_t kMaxRecordBytes = 32 << 10;  // A forced revocation lists the other members.

HttpResponse report(const Node& node, const AccessList& access) {
  pb::AccessReport report;
  for (Bytes& record : access.signed_records()) report.add_records(std::move(record));
  const auto view = node.view();
  for (const pb::MemberEntry& entry : view->config->members()) {
    pb::AccessReport::Member& member = *report.add_members();
    member.set_name(entry.server().name());
    member.set_lab(entry.server().lab());
    member.set_url(entry.server().url());
    member.set_address(entry.server().address());
    member.set_is_guest(entry.server().is_guest());
  }
  return {.body = to_json(report)};
}

// The answer says who took the record, since a URL may lead to another server than the one that gave it.
HttpResponse take_record(const Node& node, Credentials& credentials, const HttpRequest& request) try {
  const pb::AccessRecord record = credentials.access().verify(request.body);
  spdlog::info("the operator {} has sent the record {}", request.caller.name, note_key(record.kind(), record.name()));
  credentials.access().add(request.body);
  credentials.save_access();
  return {.body = nlohmann::json{{"server_id", std::to_string(node.view()->self)}}.dump()};
} catch (const DataError& error) {
  throw InputError("{}", error.what());
}

HttpResponse take_host_certificate(Credentials& credentials, const HttpRequest& request) {
  try {
    credentials.take_host_certificate(request.body);
    spdlog::info("the operator has certified this server's host");
  } catch (const DiskError& error) {
    spdlog::warn("the certificate for this server's host lasts only until it stops: {}", error.what());
  }
  return {.body = "{}"};
}

}  // namespace

std::vector<Route> access_routes(const Node& node, Credentials& credentials, QueryService& queries) {
  return {{"GET", kAccessPath, Role::administrator,
           [&node, &credentials, &queries](const HttpRequest& request) {
             // Off by default, since it needs a leader. Turn it on before acting on the answer, which then has every
             // confirmed change. The gain was not measured. No journal entry covers it.
             if (Parameters(request).whole("current", 0, 1) == 1U) queries.require_current();
             return report(node, credentials.access());
           }},
          {"POST", kAccessPath, Role::key_holder,
           [&node, &credentials](const HttpRequest& request) { return take_record(node, credentials, request); },
           kMaxRecordBytes},
          {"POST", kHostCertificatePath, Role::key_holder,
           [&credentials](const HttpRequest& request) { return take_host_certificate(credentials, request); },
           kMaxRecordBytes}};
}

}  // namespace driftwell
