// The little of OpenSSL that a pool needs: keys, its three kinds of certificate, signatures, hashes and random bytes.
// Private keys and certificates are PEM text. Anything unreadable throws DataError.
#pragma once

#include <openssl/x509.h>

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/errors.h"

namespace driftwell {

using WallTime = std::chrono::system_clock::time_point;

// Every server's certificate is also valid for this host, as servers know each other by name and not by address.
constexpr const char* kAnyServerHost = "server.driftwell.invalid";
constexpr uint32_t kAnyNumberOfServers = UINT32_MAX;

Bytes random_bytes(size_t count);
Bytes sha256(ByteView bytes);
std::string to_hex(ByteView bytes);
Bytes from_hex(std::string_view text);
uint64_t microseconds_since_1970(WallTime time);

std::string make_key();

// A public key is an uncompressed point on P-256, and a signature is ECDSA over SHA-256, in DER.
Bytes public_half_of_key(const std::string& key);
Bytes public_key_in_certificate(const std::string& certificate);
// The SHA-256 of its public key, in hexadecimal.
std::string hash_of_key_in(const X509* certificate);
Bytes make_signature(const std::string& key, ByteView message);
bool is_valid_signature(ByteView public_key, ByteView message, ByteView signature);
// The cluster configuration has only the fingerprint of a server's key, so a server's signature is its public key
// followed by the signature proper.
std::function<Bytes(ByteView message)> make_server_signer(const std::string& key);
bool is_signed_by_server(ByteView fingerprint, ByteView message, ByteView signature);

struct Signer {
  std::string certificate;
  std::string key;
};

std::string make_pool_certificate(const std::string& key);
// The hosts for which a lab's certificates are valid. Each is a domain with all below it, or an address or a range.
// Without a list they are valid for any host, which suits only a lab that has the pool's own key.
using LabHosts = std::optional<std::vector<std::string>>;
// Lets `key` sign for one lab's servers. It outlasts `join_by`, which only limits when they may enrol.
std::string make_lab_certificate(const Signer& pool, const std::string& key, const std::string& lab, WallTime join_by,
                                 uint32_t max_servers = kAnyNumberOfServers, const LabHosts& hosts = std::nullopt,
                                 std::optional<uint64_t> invited_us = std::nullopt);
// A host certificate repeats the lab's certificate in a server's verified `chain`, and is valid for exactly these
// hosts.
std::string make_host_certificate(const Signer& pool, const std::string& chain, const std::vector<std::string>& hosts);
// Whether the lab of a server's chain was invited with an empty list of hosts.
bool awaits_host_certificate(const std::string& chain);
// Whether the first certificate of the chain lists the host.
bool names_host(const std::string& chain, const std::string& host);
// The same text for all spellings of one host. Throws InputError unless it is a single name or address.
std::string canonical_host(const std::string& host);
// Followed by the lab's, as TLS presents them. `hosts` are names or numbers.
std::string make_server_chain(const Signer& lab, const std::string& key, const std::string& name,
                              const std::vector<std::string>& hosts, WallTime expires);

uint64_t pool_id(const std::string& pool_certificate);
// Whether the pool was founded by a version that keeps signatures in the cluster configuration.
bool promises_signed_config(const std::string& pool_certificate);

struct LabIdentity {
  std::string name;
  Bytes public_key;
  uint32_t max_servers = kAnyNumberOfServers;
  WallTime join_by = WallTime::max();
  uint64_t invited_us = 0;  // Since 1970. Versions before 0.6 did not note it.
  bool has_no_hosts = false;
};
// Throws DataError unless the pool's key has signed this as a lab's certificate. Its dates play no part.
LabIdentity verify_lab_certificate(ByteView pool_public_key, const std::string& certificate);

// What a chain of certificates proves.
struct Identity {
  std::string name;
  std::string lab;
  Bytes fingerprint;  // Of the server's key, which stays the same when its certificate is renewed.
  WallTime join_by = WallTime::max();
  WallTime expires = WallTime::max();
  uint32_t max_servers_of_lab = kAnyNumberOfServers;
  uint64_t invited_us = 0;
  Bytes references;  // The pb::References of its greeting, which nobody has checked yet.
};
// For OpenSSL's check of a chain. The only date that counts is the expiry of a server's own certificate. Older versions
// gave the pool's and the labs' certificates dates too, by a clock that may have been wrong.
int overlook_harmless_dates(int is_valid, X509_STORE_CTX* check);
struct ReservedHostError : DataError {
  using DataError::DataError;
};
// `chain` starts with the server's certificate. Throws DataError unless it leads, through a lab's, to the pool's.
Identity verify_chain(const std::string& pool_certificate, const std::string& chain);
// The same for a chain that OpenSSL has verified, which ends with the pool's certificate.
Identity identify_server(const STACK_OF(X509) * verified);

}  // namespace driftwell
