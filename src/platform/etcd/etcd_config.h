// What a server tells its etcd, once.
#pragma once

#include <filesystem>
#include <functional>

#include "base/ids.h"
#include "platform/address.h"
#include "platform/trust/credentials.h"

namespace driftwell {

struct EtcdConfig {
  std::filesystem::path folder;  // Emptied whenever a member starts or stops.
  ServerId self = 0;
  Address listen;                            // The server's own first port, as bound. The host is a number.
  const Credentials* credentials = nullptr;  // Without them there is no TLS.
  // Why a certificate is not acceptable now, or nothing if it is. Any lab can put any name in a certificate, so this
  // must check the lab, as well as revocations. It is needed with TLS, and is called on another thread.
  std::function<std::string(const Identity&)> judge;
};

}  // namespace driftwell
