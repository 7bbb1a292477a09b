#include "platform/trust/certificates.h"

#include <arpa/inet.h>
#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>
#include <memory>
#include <optional>

#include "platform/address.h"

namespace driftwell {
namespace {

using std::chrono::system_clock;

// RFC 5280 gives this date to a certificate that does not expire.
constexpr const char* kNoExpiry = "99991231235959Z";
constexpr size_t kFingerprintBytes = 16;
constexpr const char* kSignedConfigMark = "signed configuration";
constexpr const char* kNoHostsMark = "hosts certified singly";

template <class T, auto release>
using Owned = std::unique_ptr<T, std::integral_constant<decltype(release), release>>;
using Stream = Owned<BIO, BIO_free>;
using PrivateKey = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;
using Serial = Owned<ASN1_INTEGER, ASN1_INTEGER_free>;
using Time = Owned<ASN1_TIME, ASN1_TIME_free>;

void free_stack(STACK_OF(X509) * stack) { sk_X509_pop_free(stack, X509_free); }

Stream reader(const std::string& text) { return Stream(BIO_new_mem_buf(text.data(), static_cast<int>(text.size()))); }

template <class Write>
std::string to_pem(Write write) {
  const Stream stream(BIO_new(BIO_s_mem()));
  DW_CHECK(write(stream.get()) == 1);
  char* text = nullptr;
  const long size = BIO_get_mem_data(stream.get(), &text);
  return {text, static_cast<size_t>(size)};
}

PrivateKey read_key(const std::string& text) {
  PrivateKey key(PEM_read_bio_PrivateKey(reader(text).get(), nullptr, nullptr, nullptr));
  if (!key) throw DataError("a key is unreadable");
  return key;
}

Certificate read_certificate(BIO* stream) {
  Certificate certificate(PEM_read_bio_X509(stream, nullptr, nullptr, nullptr));
  if (certificate) return certificate;
  ERR_clear_error();
  throw DataError("a certificate is unreadable");
}

const unsigned char* unsigned_data(ByteView bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }

Bytes encode_public_key(EVP_PKEY* key) {
  unsigned char* point = nullptr;
  const size_t size = key != nullptr ? EVP_PKEY_get1_encoded_public_key(key, &point) : 0;
  if (size == 0) throw DataError("a public key is unreadable");
  Bytes encoded(reinterpret_cast<const char*>(point), size);
  OPENSSL_free(point);
  return encoded;
}

// Null if the bytes are not a point on the curve.
Owned<EVP_PKEY, EVP_PKEY_free> decode_public_key(Bytes point) {
  char curve[] = "P-256";
  OSSL_PARAM fields[] = {OSSL_PARAM_construct_utf8_string(OSSL_PKEY_PARAM_GROUP_NAME, curve, 0),
                         OSSL_PARAM_construct_octet_string(OSSL_PKEY_PARAM_PUB_KEY, point.data(), point.size()),
                         OSSL_PARAM_construct_end()};
  const Owned<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context(EVP_PKEY_CTX_new_from_name(nullptr, "EC", nullptr));
  EVP_PKEY* key = nullptr;
  if (EVP_PKEY_fromdata_init(context.get()) == 1) EVP_PKEY_fromdata(context.get(), &key, EVP_PKEY_PUBLIC_KEY, fields);
  return Owned<EVP_PKEY, EVP_PKEY_free>(key);
}

uint64_t hash_number(ByteView text) { return ByteReader(sha256(text)).get<uint64_t>(); }

// RFC 5280 forbids an issuer to repeat one.
Serial random_serial() {
  Serial serial(ASN1_INTEGER_new());
  ASN1_INTEGER_set_uint64(serial.get(), ByteReader(random_bytes(sizeof(uint64_t))).get<uint64_t>() | 1);
  return serial;
}

Time to_asn1(WallTime time) { return Time(ASN1_TIME_set(nullptr, system_clock::to_time_t(time))); }

struct Request {
  std::vector<std::pair<int, std::string>> subject;
  std::vector<std::pair<int, std::string>> extensions;
  std::optional<WallTime> expires;
};

const std::vector<std::pair<int, std::string>> kExtensionsOfALab = {
    {NID_basic_constraints, "critical,CA:TRUE,pathlen:0"}, {NID_key_usage, "critical,keyCertSign"}};

// A signer with no certificate signs its own. A certificate is valid from 1970, since its signer's clock may be wrong.
std::string issue(const Signer& signer, EVP_PKEY* key, const Request& request) {
  const Certificate made(X509_new());
  const Certificate above = signer.certificate.empty() ? nullptr : read_certificate(reader(signer.certificate).get());
  X509* const issuer = above ? above.get() : made.get();
  X509_set_version(made.get(), X509_VERSION_3);
  X509_set_serialNumber(made.get(), random_serial().get());
  X509_set1_notBefore(made.get(), to_asn1(WallTime{}).get());
  if (request.expires) {
    X509_set1_notAfter(made.get(), to_asn1(*request.expires).get());
  } else {
    ASN1_TIME_set_string(X509_getm_notAfter(made.get()), kNoExpiry);
  }
  X509_set_pubkey(made.get(), key);
  for (const auto& [field, text] : request.subject) {
    if (X509_NAME_add_entry_by_NID(X509_get_subject_name(made.get()), field, MBSTRING_UTF8,
                                   reinterpret_cast<const unsigned char*>(text.c_str()), -1, -1, 0) != 1) {
      throw DataError("'{}' does not fit in a certificate", text);
    }
  }
  X509_set_issuer_name(made.get(), X509_get_subject_name(issuer));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, made.get(), nullptr, nullptr, 0);
  auto extensions = request.extensions;
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  if (above) extensions.emplace_back(NID_authority_key_identifier, "keyid");
  for (const auto& [kind, text] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, text.c_str()));
    if (!extension) throw DataError("'{}' does not fit in a certificate", text);
    X509_add_ext(made.get(), extension.get(), -1);
  }
  if (X509_sign(made.get(), read_key(signer.key).get(), EVP_sha256()) <= 0) throw DataError("a key cannot sign");
  return to_pem([&](BIO* out) { return PEM_write_bio_X509(out, made.get()); });
}

// "10.1.0.0/16" as an address and a mask, which is how OpenSSL takes a range. Nothing if it is no address.
std::optional<std::string> masked_range(const std::string& host) {
  const size_t slash = std::min(host.find('/'), host.size());
  const std::string address = host.substr(0, slash);
  const int family = address.find(':') == std::string::npos ? AF_INET : AF_INET6;
  std::array<unsigned char, sizeof(in6_addr)> bytes{};
  if (::inet_pton(family, address.c_str(), bytes.data()) != 1) return std::nullopt;
  const unsigned all_bits = 8 * (family == AF_INET ? sizeof(in_addr) : sizeof(in6_addr));
  unsigned bits = all_bits;
  if (slash < host.size()) {
    const auto [end, error] = std::from_chars(host.data() + slash + 1, host.data() + host.size(), bits);
    if (error != std::errc() || end != host.data() + host.size() || bits > all_bits) return std::nullopt;
  }
  bytes.fill(0);
  for (unsigned bit = 0; bit < bits; ++bit) bytes[bit / 8] |= 0x80U >> (bit % 8);
  std::array<char, INET6_ADDRSTRLEN> mask{};
  return fmt::format("{}/{}", address, ::inet_ntop(family, bytes.data(), mask.data(), mask.size()));
}

// As OpenSSL takes it in a name constraint. Nothing if it is no host.
std::optional<std::string> constrained_name(const std::string& host) {
  if (const std::optional<std::string> range = masked_range(host)) return "IP:" + *range;
  const auto fits_a_name = [](unsigned char c) { return std::isalnum(c) || c == '.' || c == '-' || c == '_'; };
  if (host.empty() || !std::ranges::all_of(host, fits_a_name)) return std::nullopt;
  return "DNS:" + host;
}

// The name constraints of RFC 5280, which every TLS client applies. A kind of name that they do not mention is free.
std::string permitting_only(const std::vector<std::string>& hosts) {
  std::string text = fmt::format(",permitted;DNS:{},permitted;IP:0.0.0.0/255.255.255.255", kAnyServerHost);
  for (const std::string& host : hosts) {
    const std::optional<std::string> name = constrained_name(host);
    if (!name) throw InputError("'{}' is neither a domain, an address, nor a range such as 10.1.0.0/16", host);
    text += ",permitted;" + *name;
  }
  return text;
}

// Addresses are excluded, and not just left out, since a server of release 0.6 then still starts.
std::string permitting_no_host() {
  return fmt::format(",permitted;DNS:{},excluded;IP:0.0.0.0/0.0.0.0,excluded;IP:::/::", kAnyServerHost);
}

Certificate lab_certificate_in(const std::string& chain) {
  const Stream stream = reader(chain);
  read_certificate(stream.get());
  Certificate lab = read_certificate(stream.get());
  // With a third one, this need not be the certificate by which the chain was verified.
  if (!BIO_eof(stream.get())) throw DataError("the chain has more certificates than a server's and its lab's");
  return lab;
}

std::string subject_field(X509* certificate, int field) {
  char text[128] = {};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), field, text, sizeof text);
  return text;
}

Bytes sign_with(EVP_PKEY* signer, ByteView message) {
  const Owned<EVP_MD_CTX, EVP_MD_CTX_free> context(EVP_MD_CTX_new());
  size_t size = EVP_PKEY_get_size(signer);
  Bytes signature(size, 0);
  if (EVP_DigestSignInit(context.get(), nullptr, EVP_sha256(), nullptr, signer) != 1 ||
      EVP_DigestSign(context.get(), reinterpret_cast<unsigned char*>(signature.data()), &size, unsigned_data(message),
                     message.size()) != 1) {
    throw DataError("a key cannot sign");
  }
  signature.resize(size);
  return signature;
}

Bytes fingerprint_of_key(ByteView public_key) { return sha256(public_key).substr(0, kFingerprintBytes); }

bool has_no_hosts(X509* lab) { return subject_field(lab, NID_organizationalUnitName) == kNoHostsMark; }

ByteView key_bytes(const X509* certificate) {
  const ASN1_BIT_STRING* key = X509_get0_pubkey_bitstr(certificate);
  return {reinterpret_cast<const char*>(key->data), static_cast<size_t>(key->length)};
}

Bytes fingerprint(X509* certificate) { return fingerprint_of_key(key_bytes(certificate)); }

uint32_t max_servers_of(X509* lab) {
  const std::string quota = subject_field(lab, NID_title);
  uint32_t max_servers = kAnyNumberOfServers;
  std::from_chars(quota.data(), quota.data() + quota.size(), max_servers);
  return max_servers;
}

WallTime from_seconds(std::time_t since_1970) {
  return system_clock::from_time_t(std::clamp<std::time_t>(since_1970, 0, system_clock::to_time_t(WallTime::max())));
}

WallTime deadline_of(X509* lab) {
  const std::string deadline = subject_field(lab, NID_description);
  std::time_t join_by = 0;
  std::from_chars(deadline.data(), deadline.data() + deadline.size(), join_by);
  return from_seconds(join_by);
}

uint64_t date_of_invitation(X509* lab) {
  return std::strtoull(subject_field(lab, NID_dnQualifier).c_str(), nullptr, 10);
}

// The lab is read from the certificate that the pool signed, so no lab can speak for another.
Identity identify(X509* server, X509* lab) {
  std::tm expires{};
  ASN1_TIME_to_tm(X509_get0_notAfter(server), &expires);
  return {.name = subject_field(server, NID_commonName),
          .lab = subject_field(lab, NID_organizationName),
          .fingerprint = fingerprint(server),
          .join_by = deadline_of(lab),
          .expires = from_seconds(::timegm(&expires)),
          .max_servers_of_lab = max_servers_of(lab),
          .invited_us = date_of_invitation(lab)};
}

}  // namespace

Bytes random_bytes(size_t count) {
  Bytes bytes(count, 0);
  DW_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(count)) == 1);
  return bytes;
}

Bytes sha256(ByteView bytes) {
  Bytes hash(SHA256_DIGEST_LENGTH, 0);
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
         reinterpret_cast<unsigned char*>(hash.data()));
  return hash;
}

std::string to_hex(ByteView bytes) {
  std::string text;
  for (const unsigned char byte : bytes) text += fmt::format("{:02x}", byte);
  return text;
}

Bytes from_hex(std::string_view text) {
  Bytes bytes;
  for (; !text.empty(); text.remove_prefix(2)) {
    unsigned char byte = 0;
    if (text.size() < 2 || std::from_chars(text.data(), text.data() + 2, byte, 16).ptr != text.data() + 2) {
      throw DataError("that is not hexadecimal");
    }
    bytes += static_cast<char>(byte);
  }
  return bytes;
}

uint64_t microseconds_since_1970(WallTime time) {
  return std::chrono::duration_cast<std::chrono::microseconds>(time.time_since_epoch()).count();
}

std::string make_key() {
  const PrivateKey key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  return to_pem(
      [&](BIO* out) { return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr); });
}

Bytes public_half_of_key(const std::string& key) { return encode_public_key(read_key(key).get()); }

Bytes public_key_in_certificate(const std::string& certificate) {
  return encode_public_key(X509_get0_pubkey(read_certificate(reader(certificate).get()).get()));
}

Bytes make_signature(const std::string& key, ByteView message) { return sign_with(read_key(key).get(), message); }

bool is_valid_signature(ByteView public_key, ByteView message, ByteView signature) {
  const auto key = decode_public_key(Bytes(public_key));
  const Owned<EVP_MD_CTX, EVP_MD_CTX_free> context(EVP_MD_CTX_new());
  const bool valid = key && EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr, key.get()) == 1 &&
                     EVP_DigestVerify(context.get(), unsigned_data(signature), signature.size(), unsigned_data(message),
                                      message.size()) == 1;
  ERR_clear_error();  // A TLS connection on this thread would take the errors for its own.
  return valid;
}

// Reading a key takes many times as long as signing with it, so it is read once.
std::function<Bytes(ByteView)> make_server_signer(const std::string& key) {
  return [public_key = public_half_of_key(key), signer = std::shared_ptr<EVP_PKEY>(read_key(key))](ByteView message) {
    return public_key + sign_with(signer.get(), message);
  };
}

std::string hash_of_key_in(const X509* certificate) { return to_hex(sha256(key_bytes(certificate))); }

bool is_signed_by_server(ByteView fingerprint, ByteView message, ByteView signature) {
  constexpr size_t kPublicKeyBytes = 65;
  const ByteView public_key = signature.substr(0, kPublicKeyBytes);
  return fingerprint_of_key(public_key) == fingerprint &&
         is_valid_signature(public_key, message, signature.substr(public_key.size()));
}

std::string make_pool_certificate(const std::string& key) {
  const std::string name = "Driftwell pool " + to_hex(random_bytes(4));
  return issue(
      {.key = key}, read_key(key).get(),
      {.subject = {{NID_commonName, name}, {NID_description, kSignedConfigMark}},
       .extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:1"}, {NID_key_usage, "critical,keyCertSign"}}});
}

std::string make_lab_certificate(const Signer& pool, const std::string& key, const std::string& lab, WallTime join_by,
                                 uint32_t max_servers, const LabHosts& hosts, std::optional<uint64_t> invited_us) {
  Request request{
      .subject = {{NID_organizationName, lab},
                  {NID_commonName, "invitation " + to_hex(random_bytes(4))},
                  {NID_description, std::to_string(system_clock::to_time_t(join_by))},
                  {NID_title, std::to_string(max_servers)},
                  {NID_dnQualifier, std::to_string(invited_us.value_or(microseconds_since_1970(system_clock::now())))}},
      .extensions = kExtensionsOfALab};
  if (hosts && hosts->empty()) request.subject.emplace_back(NID_organizationalUnitName, kNoHostsMark);
  if (hosts) {
    request.extensions.emplace_back(NID_name_constraints,
                                    "critical" + (hosts->empty() ? permitting_no_host() : permitting_only(*hosts)));
  }
  return issue(pool, read_key(key).get(), request);
}

std::string make_host_certificate(const Signer& pool, const std::string& chain, const std::vector<std::string>& hosts) {
  const Certificate lab = lab_certificate_in(chain);
  Request request{.extensions = kExtensionsOfALab};
  const X509_NAME* const subject = X509_get_subject_name(lab.get());
  for (int i = 0; i < X509_NAME_entry_count(subject); ++i) {
    const int field = OBJ_obj2nid(X509_NAME_ENTRY_get_object(X509_NAME_get_entry(subject, i)));
    request.subject.emplace_back(field, subject_field(lab.get(), field));
  }
  std::string constraints = "critical" + permitting_only(hosts);
  for (const std::string& host : hosts) {
    if (!masked_range(host)) constraints += ",excluded;DNS:." + host;  // The names below it.
  }
  request.extensions.emplace_back(NID_name_constraints, constraints);
  return issue(pool, X509_get0_pubkey(lab.get()), request);
}

bool awaits_host_certificate(const std::string& chain) { return has_no_hosts(lab_certificate_in(chain).get()); }

bool names_host(const std::string& chain, const std::string& host) {
  const Certificate first = read_certificate(reader(chain).get());
  return X509_check_ip_asc(first.get(), host.c_str(), 0) == 1 ||
         X509_check_host(first.get(), host.c_str(), host.size(), X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr) == 1;
}

std::string canonical_host(const std::string& host) {
  std::array<unsigned char, sizeof(in6_addr)> bytes{};
  std::array<char, INET6_ADDRSTRLEN> text{};
  for (const int family : {AF_INET, AF_INET6}) {
    if (::inet_pton(family, host.c_str(), bytes.data()) == 1)
      return ::inet_ntop(family, bytes.data(), text.data(), text.size());
  }
  if (constrained_name(host) != "DNS:" + host || host.starts_with('.') || host.ends_with('.'))
    throw InputError("{:?} is not the name of a host", host);
  return boost::algorithm::to_lower_copy(host);
}

std::string make_server_chain(const Signer& lab, const std::string& key, const std::string& name,
                              const std::vector<std::string>& hosts, WallTime expires) {
  std::string names = fmt::format("DNS:{}", kAnyServerHost);
  for (const std::string& host : hosts) names += fmt::format(",{}:{}", Address{host}.numeric() ? "IP" : "DNS", host);
  const std::string lab_name =
      subject_field(read_certificate(reader(lab.certificate).get()).get(), NID_organizationName);
  return issue(lab, read_key(key).get(),
               {.subject = {{NID_organizationName, lab_name}, {NID_commonName, name}},
                .extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                               {NID_key_usage, "critical,digitalSignature"},
                               {NID_ext_key_usage, "serverAuth,clientAuth"},
                               {NID_subject_alt_name, names}},
                .expires = expires}) +
         lab.certificate;
}

uint64_t pool_id(const std::string& pool_certificate) {
  return hash_number(fingerprint(read_certificate(reader(pool_certificate).get()).get()));
}

bool promises_signed_config(const std::string& pool_certificate) {
  return subject_field(read_certificate(reader(pool_certificate).get()).get(), NID_description) == kSignedConfigMark;
}

LabIdentity verify_lab_certificate(ByteView pool_public_key, const std::string& certificate) {
  const Certificate lab = read_certificate(reader(certificate).get());
  const auto pool_key = decode_public_key(Bytes(pool_public_key));
  const bool is_signed = pool_key && X509_verify(lab.get(), pool_key.get()) == 1;
  ERR_clear_error();
  std::string name = subject_field(lab.get(), NID_organizationName);  // The pool's own certificate has none.
  if (!is_signed || name.empty()) throw DataError("the pool's key has not signed a lab's certificate");
  return {std::move(name),
          encode_public_key(X509_get0_pubkey(lab.get())),
          max_servers_of(lab.get()),
          deadline_of(lab.get()),
          date_of_invitation(lab.get()),
          has_no_hosts(lab.get())};
}

int overlook_harmless_dates(int is_valid, X509_STORE_CTX* check) {
  const int error = X509_STORE_CTX_get_error(check);
  const bool is_authority = X509_STORE_CTX_get_error_depth(check) > 0;
  if (error != X509_V_ERR_CERT_NOT_YET_VALID && !(error == X509_V_ERR_CERT_HAS_EXPIRED && is_authority))
    return is_valid;
  X509_STORE_CTX_set_error(check, X509_V_OK);
  return 1;
}

Identity verify_chain(const std::string& pool_certificate, const std::string& chain) {
  const Stream stream = reader(chain);
  const Certificate server = read_certificate(stream.get());
  const Owned<STACK_OF(X509), free_stack> others(sk_X509_new_null());
  while (!BIO_eof(stream.get())) sk_X509_push(others.get(), read_certificate(stream.get()).release());

  const Owned<X509_STORE, X509_STORE_free> trusted(X509_STORE_new());
  X509_STORE_add_cert(trusted.get(), read_certificate(reader(pool_certificate).get()).get());
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  X509_STORE_CTX_init(check.get(), trusted.get(), server.get(), others.get());
  X509_STORE_CTX_set_verify_cb(check.get(), overlook_harmless_dates);
  if (X509_verify_cert(check.get()) != 1) {
    if (X509_STORE_CTX_get_error(check.get()) == X509_V_ERR_PERMITTED_VIOLATION) {
      throw DataError("the server's address or URL is not among the hosts for which its lab was invited");
    }
    if (X509_STORE_CTX_get_error(check.get()) == X509_V_ERR_EXCLUDED_VIOLATION) {
      throw ReservedHostError("the server's address or URL has a host of another lab");
    }
    throw DataError("the certificate is not valid in this pool: {}",
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
  }
  return identify_server(X509_STORE_CTX_get0_chain(check.get()));
}

Identity identify_server(const STACK_OF(X509) * verified) {
  constexpr int kDepth = 3;  // Server, lab, pool.
  if (sk_X509_num(verified) != kDepth) throw DataError("the certificate is not a server's");
  return identify(sk_X509_value(verified, 0), sk_X509_value(verified, 1));
}

}  // namespace driftwell
