#include "run/meter.h"

#include <gtest/gtest.h>

#include <map>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

class MeterTest : public testing::Test, Clock, Executor {
 protected:
  void compute(Duration span, Duration of_step, Duration of_queries) {
    meter.charge_wait("wait_top");
    meter.start_computing();
    pass(span, of_step, of_queries);
    meter.charge_work("forces");
  }
  void pass(Duration span, Duration of_step, Duration of_queries) {
    now_ += span;
    used_[Queue::compute] += of_step;
    used_[Queue::wide_queries] += of_queries;
    process_ += of_step + of_queries;
  }

 private:
  Instant now() const override { return now_; }
  void after(Duration, Task) override {}
  void submit(Queue, Task, Task) override {}
  bool is_busy(Queue) const override { return false; }
  void cpu_probe(Duration, std::function<void(double)>) override {}
  Duration core_time(Queue queue) const override { return used_[queue]; }
  Duration process_cpu_time() const override { return process_; }

  Instant now_{};
  mutable std::map<Queue, Duration> used_;
  Duration process_{};

 protected:
  Meter meter{*this, *this, Queue::compute};
};

TEST_F(MeterTest, QueriesCostAThrottledStepMoreThanTheirCpuTimeAndAWaitingOneNothing) {
  compute(1s, 400ms, 100ms);
  meter.stop_computing();
  pass(1s, 0s, 500ms);
  compute(1s, 500ms, 0s);
  EXPECT_NEAR(meter.lost_to_queries_s(), 0.2, 1e-9);
  meter.take();
  compute(1s, 500ms, 0s);
  EXPECT_EQ(meter.lost_to_queries_s(), 0);
}

TEST_F(MeterTest, QueriesOnASpareCoreCostTheStepNothing) {
  compute(1s, 1s, 1s);
  EXPECT_EQ(meter.lost_to_queries_s(), 0);
}

}  // namespace
}  // namespace driftwell
