#include "platform/etcd/introduction.h"

#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <nlohmann/json.hpp>

#include "platform/etcd/etcd_process.h"
#include "platform/etcd/params.h"

namespace driftwell {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

// With this version of HTTP the answer's body is not cut into chunks. It is a JSON list of objects.
constexpr std::string_view kRequest = "GET /members HTTP/1.0\r\n\r\n";
constexpr std::string_view kEndOfAnswer = "}]";
constexpr size_t kMaxAnswerBytes = 64 << 10;

// Empty unless the list has the learner with no name, which a member gets when it first starts.
std::vector<EtcdMember> read_list(const std::string& answer, const EtcdMember& learner) try {
  std::vector<EtcdMember> members;
  bool is_expected = false;
  for (const auto& entry : nlohmann::json::parse(answer.substr(answer.find("\r\n\r\n")))) {
    const EtcdMember member{entry.at("id"), address_in_peer_url(entry.at("peerURLs").at(0)),
                            entry.value("isLearner", false)};
    is_expected |= member.id == learner.id && member.is_learner && !entry.contains("name");
    members.push_back(member);
  }
  return is_expected ? members : std::vector<EtcdMember>();
} catch (const std::exception&) {
  return {};
}

struct Search {
  EtcdMember learner;
  std::function<void(Introduction)> done;  // Empty once it has run.
};

// Asks one member. Its pending handlers own it.
class Question : public std::enable_shared_from_this<Question> {
 public:
  Question(asio::io_context& context, std::shared_ptr<Search> search, std::string address, std::string socket_path)
      : search_(std::move(search)),
        address_(std::move(address)),
        socket_path_(std::move(socket_path)),
        socket_(context),
        timer_(context) {}

  // The tunnel has the deadlines.
  void ask() {
    if (!search_->done) return;
    answer_.clear();
    try {
      socket_.close();
      socket_.connect(socket_path_);
      asio::write(socket_, asio::buffer(kRequest));
    } catch (const boost::system::system_error&) {
      return ask_later();
    }
    asio::async_read_until(socket_, asio::dynamic_buffer(answer_, kMaxAnswerBytes), kEndOfAnswer,
                           [self = shared_from_this()](const error_code&, size_t) { self->take_answer(); });
  }

 private:
  void take_answer() {
    std::vector<EtcdMember> members = read_list(answer_, search_->learner);
    if (members.empty() || !search_->done) return ask_later();
    std::exchange(search_->done, {})({address_, std::move(members)});
  }

  void ask_later() {
    timer_.expires_after(etcd_params::kJoinRetry);
    timer_.async_wait([self = shared_from_this()](const error_code&) { self->ask(); });
  }

  std::shared_ptr<Search> search_;
  std::string address_;
  std::string socket_path_;
  asio::local::stream_protocol::socket socket_;
  asio::steady_timer timer_;
  std::string answer_;
};

}  // namespace

void seek_introduction(asio::io_context& context, const EtcdFolder& folder, const EtcdMember& learner,
                       const std::vector<EtcdMember>& members, std::function<void(Introduction)> done) {
  const auto search = std::make_shared<Search>(Search{learner, std::move(done)});
  for (const EtcdMember& member : members) {
    if (member.id == learner.id || member.address.find('/') != std::string::npos) continue;
    const auto question = std::make_shared<Question>(context, search, member.address, folder.path_of(member.address));
    asio::post(context, [question] { question->ask(); });
  }
}

}  // namespace driftwell
