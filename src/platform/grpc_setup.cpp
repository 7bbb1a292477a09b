#include "platform/grpc_setup.h"

#include <absl/synchronization/mutex.h>
#include <grpc/support/cpu.h>
#include <grpc/support/log.h>
#include <grpcpp/security/tls_credentials_options.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "platform/frames.h"

// gRPC sizes its thread pools by the machine's cores, and has no setting for it: 60 threads on 32 cores, nearly all
// idle. These definitions take the place of its own. One thread of ours does its real work.
unsigned gpr_cpu_num_cores() { return 1; }
unsigned gpr_cpu_current_cpu() { return 0; }

namespace driftwell {
namespace {

constexpr int kRedialMs = 100;
constexpr int kStrangerPatienceMs = 20'000;  // For a handshake, and for a connection that opens no stream.
constexpr unsigned kCertificateRefreshS = 3600;

std::shared_ptr<grpc::ServerCredentials> server_credentials(const Credentials* credentials) {
  namespace tls = grpc::experimental;
  if (!credentials) return grpc::InsecureServerCredentials();
  tls::TlsServerCredentialsOptions options(std::make_shared<tls::FileWatcherCertificateProvider>(
      credentials->key_file(), credentials->chain_file(), credentials->pool_file(), kCertificateRefreshS));
  options.watch_root_certs();
  options.watch_identity_key_cert_pairs();
  options.set_cert_request_type(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  return tls::TlsServerCredentials(options);
}

}  // namespace

void prepare_grpc() {
  // gRPC's own resolver asks DNS for IPv6 addresses even when /etc/hosts has the name, and waits if there is no DNS.
  ::setenv("GRPC_DNS_RESOLVER", "native", 0);
  // Debian builds Abseil with this debugging aid on, and every lock would pay for it.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  // It would report each stranger's failed handshake as an error.
  gpr_set_log_function([](gpr_log_func_args* entry) { spdlog::debug("gRPC: {}", entry->message); });
}

std::shared_ptr<grpc::Channel> make_channel(const std::string& target, const Credentials* credentials,
                                            std::chrono::milliseconds connect_timeout) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, kRedialMs);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, kRedialMs);
  // Despite its name, this is how long one attempt may take.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, static_cast<int>(connect_timeout.count()));
  if (!credentials) return grpc::CreateCustomChannel(target, grpc::InsecureChannelCredentials(), arguments);

  arguments.SetSslTargetNameOverride(kAnyServerHost);
  const grpc::SslCredentialsOptions tls{credentials->invitation().pool_certificate(), credentials->key(),
                                        credentials->chain()};
  return grpc::CreateCustomChannel(target, grpc::SslCredentials(tls), arguments);
}

Listener::Listener(const Address& address, const Credentials* credentials) {
  grpc::ServerBuilder builder;
  builder.AddListeningPort(address.text(), server_credentials(credentials), &port);
  builder.RegisterAsyncGenericService(&service);
  builder.SetMaxReceiveMessageSize(kFrameBytes);
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  builder.AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0);
  builder.AddChannelArgument(GRPC_ARG_MAX_CONCURRENT_STREAMS, 2);
  builder.AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, kStrangerPatienceMs);
  builder.AddChannelArgument(GRPC_ARG_MAX_CONNECTION_IDLE_MS, kStrangerPatienceMs);
  queue = builder.AddCompletionQueue();
  server = builder.BuildAndStart();
  if (!server || port == 0) throw Error("cannot listen for other servers on {}: is the port in use?", address.text());
}

}  // namespace driftwell
