#pragma once

#include <condition_variable>
#include <deque>

#include "net/loop.hpp"
#include "node/node.hpp"

namespace meridian::node {

// A Worker on real threads. Destroying it waits for running jobs, drops the rest, and calls no more `done`.
class ThreadWorker final : public Worker {
 public:
  ThreadWorker(net::Loop& loop, std::function<Instant()> clock, const std::string& name, int threads,
               Precedence precedence);

  void submit(std::function<void()> work, std::function<void(Instant)> done) override;
  void submit_with_epilogue(std::function<void()> work, std::function<void(Instant)> done,
                            std::function<void()> epilogue) override;
  void stop();

 private:
  struct Job {
    std::function<void()> work;
    std::function<void(Instant)> done;
    std::function<void()> epilogue;
  };

  void serve(const std::stop_token& stop);

  net::Loop& loop_;
  std::function<Instant()> clock_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // What it has posted can outlast it.
  std::mutex mutex_;
  std::condition_variable waiting_;  // The kind that takes a stop token costs a second lock for each job.
  std::deque<Job> jobs_;
  std::vector<std::jthread> threads_;
};

}  // namespace meridian::node
