#include "platform/http/http_client.h"

#include <curl/curl.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <cstdlib>
#include <deque>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "platform/trust/certificates.h"

namespace driftwell {
namespace {

using SteadyClock = std::chrono::steady_clock;
using CurlText = std::unique_ptr<char, decltype(&curl_free)>;

constexpr long kBufferBytes = 256 << 10;

CURL* new_handle() {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  CURL* const handle = started == CURLE_OK ? curl_easy_init() : nullptr;
  if (handle == nullptr) throw Error("libcurl cannot start");
  return handle;
}

// Otherwise libcurl takes the certificate's common name for the host, and a lab's constraints (`invite --hosts`) do not
// apply to a common name that has no dot.
bool lists_hosts(const X509* certificate) {
  const std::unique_ptr<GENERAL_NAMES, decltype(&GENERAL_NAMES_free)> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)),
      GENERAL_NAMES_free);
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    const int type = sk_GENERAL_NAME_value(names.get(), i)->type;
    if (type == GEN_DNS || type == GEN_IPADD) return true;
  }
  return false;
}

std::string as_pem(const STACK_OF(X509) * chain) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> stream(BIO_new(BIO_s_mem()), BIO_free);
  for (int i = 0; i < sk_X509_num(chain); ++i) PEM_write_bio_X509(stream.get(), sk_X509_value(chain, i));
  char* text = nullptr;
  const long size = BIO_get_mem_data(stream.get(), &text);
  return size > 0 ? std::string(text, size) : "";
}

// One request and its answer.
class Transfer {
 public:
  Transfer(const HttpClientConfig& config, const Address& server, const BodySink& sink)
      : config_(config), server_(server), sink_(sink) {
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_PATH_AS_IS, 1L);
    set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    set(CURLOPT_BUFFERSIZE, kBufferBytes);
    set(CURLOPT_UPLOAD_BUFFERSIZE, kBufferBytes);
    set(CURLOPT_CONNECTTIMEOUT_MS, long{config.connect_timeout.value_or(config.timeout).count()});
    if (config.total_timeout) set(CURLOPT_TIMEOUT_MS, long{config.total_timeout->count()});
    set(CURLOPT_TCP_KEEPALIVE, 1L);  // A machine that has restarted gives signs of life, but has forgotten the request.
    set(CURLOPT_ERRORBUFFER, error_text_);
    set(CURLOPT_WRITEFUNCTION, &Transfer::on_body);
    set(CURLOPT_WRITEDATA, this);
    set(CURLOPT_HEADERFUNCTION, &Transfer::on_header_line);
    set(CURLOPT_HEADERDATA, this);
    set(CURLOPT_XFERINFOFUNCTION, &Transfer::on_progress);
    set(CURLOPT_XFERINFODATA, this);
    set(CURLOPT_NOPROGRESS, 0L);
    // This replaces the system's bundle, which is slow to load. The system's folder of authorities still counts.
    if (const char* const file = std::getenv("DRIFTWELL_CA")) {
      set(CURLOPT_CAINFO, file);
      std::ifstream lines(revocations_beside(file));
      for (std::string line; config.heeds_revocations && std::getline(lines, line);) revoked_.insert(line);
    }
    if (!config.checks_host) {
      set(CURLOPT_SSL_VERIFYHOST, 0L);
      set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    }
    set(CURLOPT_PREREQFUNCTION, &Transfer::on_connected);
    set(CURLOPT_PREREQDATA, this);
  }

  CURL* handle() const { return handle_.get(); }

  void prepare(const std::string& method, const ServerUrl& server, const std::string& target, ByteView body) {
    if (config_.sign) {
      sign_ = std::bind_front(config_.sign, method, target, body);
    } else if (!config_.token.empty()) {
      add_header("Authorization: Bearer " + config_.token);
    }
    if (!server.secure || server.address.loopback()) set(CURLOPT_PROXY, "");
    set(CURLOPT_URL, (server.text() + target).c_str());
    set(CURLOPT_CUSTOMREQUEST, method.c_str());
    expects_body_ = method != "HEAD";
    if (method == "HEAD") {
      set(CURLOPT_NOBODY, 1L);
    } else if (method != "GET") {
      set(CURLOPT_POSTFIELDS, body.empty() ? "" : body.data());
      set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
    }
    if (config_.sign_of_life) add_header("Prefer: progress");  // A server that is at work then breaks the silence.
    add_header("Content-Type:");  // libcurl would call a body a form. The list is now not empty, so it can grow later.
    set(CURLOPT_HTTPHEADER, headers_.get());
  }

  // Use it in place of `finish`. It hangs up after the handshake.
  std::string fetch_chain() {
    wants_only_chain_ = true;
    const CURLcode result = curl_easy_perform(handle());
    if (chain_.empty() || refusal_) throw ConnectionError("no whole answer from {}: {}", config_.url, explain(result));
    return chain_;
  }

  HttpResponse finish(CURLcode result) {
    if (callback_error_) std::rethrow_exception(callback_error_);
    if (result == CURLE_SSL_CACERT_BADFILE) throw InputError("DRIFTWELL_CA must name a file that holds a certificate");
    if (result == CURLE_PEER_FAILED_VERIFICATION && boost::contains(std::string_view(error_text_), "subject name")) {
      throw ConnectionError(
          "the certificate of {} is not for that host. A new server gets one when the operator runs `driftwell status`",
          config_.url);
    }
    if (result != CURLE_OK) throw ConnectionError("no whole answer from {}: {}", config_.url, explain(result));
    HttpResponse answer = response();
    if (!is_whole(answer)) throw ConnectionError("no whole answer from {}: it was cut off", config_.url);
    return answer;
  }

 private:
  void add_header(const std::string& line) { headers_.reset(curl_slist_append(headers_.release(), line.c_str())); }

  template <class Value>
  void set(CURLoption option, Value value) {
    curl_easy_setopt(handle_.get(), option, value);
  }

  int status() const {
    long code = 0;
    curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &code);
    return static_cast<int>(code);
  }

  // libcurl lets the end of the connection end a header, or a body of unknown length. A server always gives a length
  // or chunks.
  bool is_whole(const HttpResponse& answer) const {
    const bool has_content = expects_body_ && (answer.status == 200 || answer.status == 202);
    const bool is_framed = answer.headers.contains("content-length") || answer.headers.contains("transfer-encoding");
    return has_header_ended_ && answer.status >= 200 && (is_framed || !has_content);
  }

  const char* explain(CURLcode result) const {
    if (refusal_) return refusal_;
    if (result == CURLE_ABORTED_BY_CALLBACK) return "it was silent for too long";
    return error_text_[0] != '\0' ? error_text_ : curl_easy_strerror(result);
  }

  HttpResponse response() {
    HttpResponse response{.status = status(), .body = std::move(body_)};
    curl_header* header = nullptr;
    while ((header = curl_easy_nextheader(handle_.get(), CURLH_HEADER, -1, header)) != nullptr) {
      response.headers[boost::algorithm::to_lower_copy(std::string(header->name))] = header->value;
    }
    response.content_type = response.headers["content-type"];
    return response;
  }

  const char* objection_to_certificate() {
    constexpr const char* kRevoked = "its certificate has been revoked";
    const curl_tlssessioninfo* tls = nullptr;
    curl_easy_getinfo(handle_.get(), CURLINFO_TLS_SSL_PTR, &tls);
    if (!tls || !tls->internals) return nullptr;
    if (tls->backend != CURLSSLBACKEND_OPENSSL) return revoked_.empty() ? nullptr : kRevoked;  // Its chain is hidden.
    const auto* const session = static_cast<SSL*>(tls->internals);
    if (wants_only_chain_) chain_ = as_pem(SSL_get_peer_cert_chain(session));
    if (!lists_hosts(SSL_get0_peer_certificate(session))) return "its certificate lists no hosts";
    try {
      if (is_revoked(identify_server(SSL_get0_verified_chain(session)))) return kRevoked;
    } catch (const DataError&) {
      // A chain that is not a server's comes from one of the system's authorities, as no lab can make one.
      return nullptr;
    }
    server_key_ = hash_of_key_in(SSL_get0_peer_certificate(session));
    return nullptr;
  }

  bool is_revoked(const Identity& shown) const {
    const auto is_about_this_host = [&](const std::string& line) {
      std::string kind;
      std::string host;
      std::string lab;
      std::time_t date = 0;
      std::istringstream(line) >> kind >> host >> lab >> date;
      const bool was_invited_before = shown.invited_us != 0 && std::cmp_less(shown.invited_us / 1'000'000, date);
      return kind == "host" && (boost::iequals(host, server_.host) || boost::iequals(host, server_.text())) &&
             lab == shown.lab && (was_invited_before || std::chrono::system_clock::to_time_t(shown.join_by) <= date);
    };
    return revoked_.contains("lab " + shown.lab) || revoked_.contains("server " + shown.name) ||
           std::ranges::any_of(revoked_, is_about_this_host);
  }

  // libcurl calls this after the handshake, and before it sends the request with its credential.
  static int on_connected(void* context, char*, char*, int, int) {
    Transfer& self = *static_cast<Transfer*>(context);
    self.refusal_ = self.objection_to_certificate();
    if (self.refusal_ || self.wants_only_chain_) return CURL_PREREQFUNC_ABORT;
    try {
      if (self.sign_) self.add_header("Authorization: " + std::exchange(self.sign_, {})(self.server_key_));
    } catch (...) {
      self.callback_error_ = std::current_exception();
      return CURL_PREREQFUNC_ABORT;
    }
    return CURL_PREREQFUNC_OK;
  }

  static size_t on_header_line(char* data, size_t, size_t size, void* context) {
    const ByteView line(data, size);
    Transfer& self = *static_cast<Transfer*>(context);
    self.last_progress_ = SteadyClock::now();
    bool& has_ended = self.has_header_ended_;
    has_ended = line == "\r\n" || line == "\n" || (has_ended && !line.starts_with("HTTP/"));
    return size;
  }

  // An exception must not pass through libcurl, so it is kept until the transfer has ended.
  static size_t on_body(char* data, size_t, size_t size, void* context) {
    Transfer& self = *static_cast<Transfer*>(context);
    try {
      if (self.sink_ && self.status() == 200) {
        self.sink_({data, size});
      } else {
        self.body_.append(data, size);
      }
    } catch (...) {
      self.callback_error_ = std::current_exception();
      return CURL_WRITEFUNC_ERROR;
    }
    self.last_progress_ = SteadyClock::now();
    return size;
  }

  // libcurl calls this at least once a second. Any result but 0 ends the transfer.
  static int on_progress(void* context, curl_off_t, curl_off_t, curl_off_t, curl_off_t bytes_sent) {
    Transfer& self = *static_cast<Transfer*>(context);
    if (std::exchange(self.bytes_sent_, bytes_sent) != bytes_sent) self.last_progress_ = SteadyClock::now();
    return SteadyClock::now() - self.last_progress_ > self.config_.timeout || self.is_server_hung() ? 1 : 0;
  }

  // Any answer is a sign of life, and so is a connection that is refused or closed.
  bool is_server_hung() {
    const SteadyClock::time_point asked = SteadyClock::now();
    if (!config_.sign_of_life || asked - std::max(last_progress_, last_sign_of_life_) < *config_.sign_of_life)
      return false;
    try {
      HttpClient({.url = config_.url, .timeout = *config_.sign_of_life}).request("HEAD", "/");
    } catch (const Error&) {
      if (SteadyClock::now() - asked >= *config_.sign_of_life * 9 / 10)
        return true;  // Its timer may be a little early.
    }
    last_sign_of_life_ = SteadyClock::now();
    return false;
  }

  const HttpClientConfig& config_;
  const Address& server_;
  const BodySink& sink_;
  std::set<std::string> revoked_;
  const char* refusal_ = nullptr;
  bool wants_only_chain_ = false;
  std::string chain_;
  std::string server_key_;
  std::function<std::string(const std::string& server_key)> sign_;
  bool expects_body_ = true;
  bool has_header_ended_ = false;
  char error_text_[CURL_ERROR_SIZE] = {};
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_{nullptr, curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{new_handle(), curl_easy_cleanup};
  Bytes body_;
  std::exception_ptr callback_error_;
  curl_off_t bytes_sent_ = 0;
  SteadyClock::time_point last_progress_ = SteadyClock::now();
  SteadyClock::time_point last_sign_of_life_;
};

bool can_mend(const HttpClientConfig& config, CURLcode result) {
  return result == CURLE_PEER_FAILED_VERIFICATION && config.mend_certificate;
}

}  // namespace

std::string url_escape(const std::string& text) {
  return CurlText(curl_easy_escape(nullptr, text.c_str(), static_cast<int>(text.size())), curl_free).get();
}

ServerUrl ServerUrl::parse(const std::string& text) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> url(curl_url(), curl_url_cleanup);
  const CURLUcode result = curl_url_set(url.get(), CURLUPART_URL, text.c_str(), 0);
  if (result == CURLUE_BAD_PORT_NUMBER) throw InputError("'{}' has no valid port", text);
  const auto part = [&](CURLUPart which) {
    char* value = nullptr;
    curl_url_get(url.get(), which, &value, CURLU_DEFAULT_PORT);
    const CurlText owned(value, curl_free);
    return std::string(owned ? owned.get() : "");
  };
  const std::string scheme = part(CURLUPART_SCHEME);
  if (result != CURLUE_OK || (scheme != "http" && scheme != "https")) {
    throw InputError("'{}' is not a URL of the form http://host:port or https://host:port", text);
  }
  return {scheme == "https", Address::parse(part(CURLUPART_HOST) + ":" + part(CURLUPART_PORT))};
}

HttpClient::HttpClient(HttpClientConfig config) : config_(std::move(config)), server_(ServerUrl::parse(config_.url)) {}

HttpClient HttpClient::with_timeout(std::chrono::milliseconds timeout) const {
  HttpClient copy = *this;
  copy.config_.timeout = timeout;
  return copy;
}

HttpClient HttpClient::with_sign_of_life(std::chrono::milliseconds silence) const {
  HttpClient copy = *this;
  copy.config_.sign_of_life = silence;
  copy.config_.connect_timeout = config_.connect_timeout.value_or(silence);
  return copy;
}

HttpClient HttpClient::at(const std::string& url) const {
  HttpClientConfig config = config_;
  config.url = url;
  return HttpClient(config);
}

HttpClient HttpClient::ignoring_revocations() const {
  HttpClient copy = *this;
  copy.config_.heeds_revocations = false;
  return copy;
}

HttpResponse HttpClient::request(const std::string& method, const std::string& target, ByteView body,
                                 const BodySink& sink) const {
  Transfer transfer(config_, server_.address, sink);
  transfer.prepare(method, server_, target, body);
  const CURLcode result = curl_easy_perform(transfer.handle());
  return can_mend(config_, result) ? request_after_mending(method, target, body, sink) : transfer.finish(result);
}

HttpResponse HttpClient::request_after_mending(const std::string& method, const std::string& target, ByteView body,
                                               const BodySink& sink) const {
  HttpClient once = *this;
  std::exchange(once.config_.mend_certificate, nullptr)(config_.url);
  return once.request(method, target, body, sink);
}

std::string HttpClient::shown_chain() const {
  const BodySink no_sink;
  Transfer transfer(config_, server_.address, no_sink);
  transfer.prepare("HEAD", server_, "/", {});
  return transfer.fetch_chain();
}

HttpClient::FirstAnswer HttpClient::get_from_any(std::span<const HttpClient> clients, const std::string& target,
                                                 std::chrono::milliseconds head_start) {
  DW_CHECK(!clients.empty());
  constexpr int kPollMs = 20;
  const BodySink no_sink;
  curl_easy_cleanup(new_handle());  // That starts libcurl.
  const std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> all(curl_multi_init(), curl_multi_cleanup);
  std::deque<Transfer> transfers;  // Each leaves `all` when it is destroyed.
  SteadyClock::time_point next_start;
  for (size_t failures = 0;;) {
    if (transfers.size() < clients.size() && SteadyClock::now() >= next_start) {
      const HttpClient& client = clients[transfers.size()];
      transfers.emplace_back(client.config_, client.server_.address, no_sink)
          .prepare("GET", client.server_, target, {});
      curl_multi_add_handle(all.get(), transfers.back().handle());
      next_start = SteadyClock::now() + head_start;
    }
    int ignored = 0;
    curl_multi_perform(all.get(), &ignored);
    const CURLMsg* const ended = curl_multi_info_read(all.get(), &ignored);
    if (ended == nullptr) {
      curl_multi_poll(all.get(), nullptr, 0, kPollMs, nullptr);
      continue;
    }
    const size_t index = std::ranges::find(transfers, ended->easy_handle, &Transfer::handle) - transfers.begin();
    try {
      if (can_mend(clients[index].config_, ended->data.result))
        return {index, clients[index].request_after_mending("GET", target, {}, no_sink)};
      return {index, transfers[index].finish(ended->data.result)};
    } catch (const ConnectionError&) {
      if (++failures == clients.size()) throw;
      next_start = {};
    }
  }
}

HttpResponse expect_success(HttpResponse response) {
  if (response.status / 100 == 2) return response;
  const auto body = nlohmann::json::parse(response.body, nullptr, false);
  const bool explained = body.is_object() && body.contains("error") && body["error"].is_string();
  throw HttpError(response.status, "{} (HTTP {})", explained ? body["error"].get<std::string>() : "refused",
                  response.status);
}

std::string http_target(const std::string& path, const StringMap& parameters) {
  std::string target = path;
  char separator = '?';
  for (const auto& [name, value] : parameters) {
    target += std::exchange(separator, '&') + url_escape(name) + '=' + url_escape(value);
  }
  return target;
}

}  // namespace driftwell
