#pragma once

#include <semaphore.h>

#include <deque>

#include "net/loop.hpp"
#include "node/node.hpp"

namespace meridian::node {

// A Worker on real threads. Destroying it waits for running jobs, drops the rest, and calls no more `done`.
class ThreadWorker final : public Worker {
 public:
  ThreadWorker(net::Loop& loop, std::function<Instant()> clock, const std::string& name, int threads,
               Precedence precedence);
  ~ThreadWorker() override;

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

  void wake_a_thread();
  void serve();

  net::Loop& loop_;
  std::function<Instant()> clock_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // What it has posted can outlast it.
  std::mutex mutex_;
  // A condition variable costs a third system call for each job, and the standard semaphore spins.
  sem_t waiting_{};
  std::atomic<int> unfinished_ = 0;
  std::atomic<bool> stopping_ = false;
  std::deque<Job> jobs_;
  std::vector<std::jthread> threads_;
};

}  // namespace meridian::node
