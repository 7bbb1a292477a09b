// What only real etcd can be asked: who gets through its gate, and what happens when its port or disk is not to be had.
#include "tests/contract/real_etcd.h"

#include <boost/asio/write.hpp>

#include "platform/etcd/etcd_folder.h"
#include "platform/etcd/params.h"
#include "platform/network/listen.h"
#include "platform/trust/tls_session.h"

namespace driftwell {
namespace {

namespace asio = boost::asio;
namespace fs = std::filesystem;
using asio::ip::tcp;
using namespace std::chrono_literals;

constexpr uint64_t kGeneration = 7;

// One end of a connection between two gates, driven by hand. Its calls block.
class Wire {
 public:
  // Without credentials there is no TLS.
  Wire(tcp::socket socket, const Credentials* credentials, TlsSession::Side side) : socket_(std::move(socket)) {
    if (credentials == nullptr) return;
    session_.emplace(*credentials->link_context(), side);
    do {
      send("");
    } while (!session_->established() && receive());
  }

  void send(const Bytes& bytes) {
    if (session_ && !bytes.empty() && !session_->encrypt(bytes)) return;
    boost::system::error_code ignored;
    asio::write(socket_, asio::buffer(session_ ? session_->take_output() : bytes), ignored);
  }

  // Returns false if the other end hangs up first.
  bool hears(std::string_view text) {
    while (heard_.find(text) == Bytes::npos) {
      if (!receive()) return false;
    }
    heard_.clear();
    return true;
  }

  bool is_answered() {
    send("GET /members HTTP/1.1\r\nHost: etcd\r\n\r\n");
    return hears("peerURLs");
  }

 private:
  bool receive() {
    Bytes arrived(1 << 16, 0);
    boost::system::error_code error;
    arrived.resize(socket_.read_some(asio::buffer(arrived), error));
    const auto keep = [this](ByteView bytes) { heard_.append(bytes); };
    if (!error) session_ ? session_->decrypt(arrived, keep) : keep(arrived);
    return !error;
  }

  tcp::socket socket_;
  std::optional<TlsSession> session_;
  Bytes heard_;
};

class RealEtcdTest : public testing::Test {
 protected:
  explicit RealEtcdTest(bool uses_tls = true) : rig_(uses_tls) {}

  const Credentials* credentials(size_t server) { return rig_.servers[server].credentials.get(); }
  Address gate(size_t server) { return rig_.servers[server].address.plus(kEtcdPortOffset); }

  tcp::socket connect() {
    tcp::socket socket(context_);
    socket.connect({asio::ip::make_address(gate(0).host), gate(0).port});
    return socket;
  }

  // Calls server 0, and says that it is the server `claimed`.
  std::unique_ptr<Wire> call(const Credentials* shown, size_t claimed, uint64_t generation = kGeneration) {
    auto wire = std::make_unique<Wire>(connect(), shown, TlsSession::Side::caller);
    ByteWriter greeting;
    greeting.put(generation);
    greeting.put(server_id(EtcdRig::name(claimed)));
    greeting.put(server_id(EtcdRig::name(0)));
    wire->send(greeting.take());
    return wire;
  }

  // Server 0 is the only voter.
  void start_and_admit(const std::vector<size_t>& servers) {
    rig_.start(kGeneration, 1);
    rig_.admit(0, servers);
    rig_.wait(100ms);
  }

  RealEtcd rig_;
  asio::io_context context_;
};

TEST_F(RealEtcdTest, ACertificateOfThePoolIsNotEnough) {
  start_and_admit({1});
  EXPECT_TRUE(call(credentials(1), 1)->is_answered());

  EXPECT_FALSE(call(credentials(2), 2)->is_answered());
  EXPECT_FALSE(call(credentials(2), 1)->is_answered());
  EXPECT_FALSE(call(rig_.bed.enrol("s1", "another-lab").get(), 1)->is_answered());
  EXPECT_FALSE(call(credentials(1), 1, kGeneration - 1)->is_answered());
  EXPECT_FALSE(call(nullptr, 1)->is_answered());
  EXPECT_FALSE(Wire(connect(), credentials(2), TlsSession::Side::caller).is_answered());
}

TEST_F(RealEtcdTest, AFormerVoterIsCutOff) {
  rig_.start(kGeneration, 3);
  const auto earlier = call(credentials(2), 2);
  ASSERT_TRUE(earlier->is_answered());
  rig_.insist_on_removal(0, 2);
  rig_.admit(0, {1});
  rig_.wait(100ms);
  EXPECT_FALSE(earlier->is_answered());
  EXPECT_FALSE(call(credentials(2), 2)->is_answered());
  EXPECT_TRUE(call(credentials(1), 1)->is_answered());
}

TEST_F(RealEtcdTest, ARevokedServerIsCutOffThoughItIsStillAdmitted) {
  start_and_admit({1});
  const auto earlier = call(credentials(1), 1);
  ASSERT_TRUE(earlier->is_answered());
  rig_.servers[0].credentials->access().add(rig_.bed.revocation(pb::AccessRecord::SERVER, "s1"));
  rig_.wait(5 * etcd_params::kCheckEvery);
  EXPECT_FALSE(earlier->is_answered());
  EXPECT_FALSE(call(credentials(1), 1)->is_answered());
}

// etcd also takes messages from the connections that it has dialled.
TEST_F(RealEtcdTest, WhoeverListensAtAMembersAddressMustBeThatMember) {
  start_and_admit({1, 2});
  tcp::acceptor acceptor(context_);
  listen_for_servers(acceptor, gate(1));
  rig_.insist_on_learner(0, 1);
  EXPECT_FALSE(Wire(acceptor.accept(), credentials(2), TlsSession::Side::callee).hears("HTTP"));
  EXPECT_TRUE(Wire(acceptor.accept(), credentials(1), TlsSession::Side::callee).hears("HTTP"));
}

TEST_F(RealEtcdTest, SilentStrangersAreDroppedAndKeepNobodyOut) {
  start_and_admit({1});
  std::vector<tcp::socket> strangers;
  for (int i = 0; i < 2 * etcd_params::kMaxStrangers; ++i) strangers.push_back(connect());
  EXPECT_TRUE(call(credentials(1), 1)->is_answered());
  for (tcp::socket& stranger : strangers) {
    EXPECT_FALSE(Wire(std::move(stranger), nullptr, TlsSession::Side::caller).hears("anything"));
  }
}

// The server's port accepts connections and says nothing, as when all its processes are stopped.
TEST_F(RealEtcdTest, ALearnerJoinsPastASilentServer) {
  rig_.start(kGeneration, 3);
  rig_.consensus(0).stop();
  tcp::acceptor silent(context_);
  listen_for_servers(silent, gate(0));
  rig_.add_voter(1, kGeneration, 3);
}

TEST_F(RealEtcdTest, AMemberCannotBeTakenTwice) {
  rig_.start(kGeneration, 2);
  const EtcdRig::Members members = rig_.insist_on_learner(0, 2);
  rig_.consensus(2).join(kGeneration, rig_.address(2), members);
  rig_.insist_on_promotion(0, 2);
  rig_.insist([&] { return rig_.read_all(2); });
  rig_.consensus(2).join(kGeneration, rig_.address(2), members);
  EXPECT_TRUE(rig_.run_until([&] { return !rig_.consensus(2).is_running(); }));
  EXPECT_FALSE(fs::exists(rig_.servers[2].folder));
}

TEST_F(RealEtcdTest, AMemberWhosePortIsTakenDoesNotRun) {
  tcp::acceptor in_the_way(context_);
  listen_for_servers(in_the_way, gate(0));
  rig_.consensus(0).found(kGeneration, rig_.address(0));
  EXPECT_FALSE(rig_.consensus(0).is_running());
}

TEST_F(RealEtcdTest, AMemberWithNoRoomOnDiskRunsInMemory) {
  if (fs::space("/dev/shm").available < etcd_params::kFolderBytes) GTEST_SKIP() << "/dev/shm is too small";
  RealEtcd::Server& server = rig_.servers[0];
  server.consensus = std::make_unique<EtcdConsensus>(
      rig_.loop, EtcdConfig{.folder = "/proc/etcd", .self = server_id("s0"), .listen = server.address});
  rig_.start(kGeneration, 1);
  const fs::path folder = fs::read_symlink(fmt::format("/proc/{}/cwd", rig_.etcd_pid(0)));
  EXPECT_EQ(folder.parent_path(), "/dev/shm");

  const fs::path left_by_a_crash = folder.string() + "-crashed";
  fs::create_directories(left_by_a_crash / "data");
  EtcdFolder::remove_leftovers(server.folder);
  EXPECT_FALSE(fs::exists(left_by_a_crash));
  EXPECT_TRUE(fs::exists(folder));
  server.consensus->stop();
  EXPECT_FALSE(fs::exists(folder));
}

class RealEtcdWithoutTlsTest : public RealEtcdTest {
 protected:
  RealEtcdWithoutTlsTest() : RealEtcdTest(/*uses_tls=*/false) {}
};

TEST_F(RealEtcdWithoutTlsTest, ACallerIsBelievedButMustBeAdmitted) {
  start_and_admit({1});
  EXPECT_TRUE(call(nullptr, 1)->is_answered());
  EXPECT_FALSE(call(nullptr, 2)->is_answered());
}

}  // namespace
}  // namespace driftwell
