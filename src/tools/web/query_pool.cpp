#include "web/query_pool.hpp"

#include <malloc.h>

#include <future>
#include <set>

namespace meridian::web {
namespace {

constexpr std::size_t chunk_bytes = 256 << 10;
constexpr std::size_t answer_queue_bytes_max = 2 << 20;  // And the longest answer that isn't a download.

// Of requests that wait or run. All users together may have twice as much.
constexpr std::size_t body_bytes_per_user_max = 64 << 20;

constexpr Duration query_sweep_interval = 100ms;
constexpr Duration idle_before_tidying = 5s;

struct DownloadMustWait {};

using UserKey = std::pair<std::string, std::string>;
UserKey key_of(const Identity& user) { return {user.name, user.serial}; }

HttpError revoked() { return {401, "this credential has been revoked"}; }

}  // namespace

struct QueryPool::Job {
  std::uint64_t number = 0;
  Request request;
  Query query;
  std::shared_ptr<std::atomic<bool>> dropped;
};

// Tasks posted to the loop can outlive the pool, so they hold this and name their exchange by number.
struct QueryPool::Shared {
  net::Loop& loop;
  Credential credential;
  const int downloads_max;  // 0 where the pool makes no difference.
  std::atomic<bool> stopping = false;
  std::uint64_t last_number = 0;
  struct Caller {
    ExchangePtr exchange;
    Identity user;
    std::shared_ptr<std::atomic<bool>> dropped;
    std::optional<Job> job;  // Until it has its turn.
    std::size_t body_bytes = 0;
    bool begun = false;  // Its answer.
  };
  std::map<std::uint64_t, Caller> exchanges;  // The loop's alone, like the next two.
  std::map<std::uint64_t, UserKey> turns;     // The jobs that have or await one of the `threads`.
  std::function<void()> on_turn_ended;
  std::mutex mutex;  // For the rest.
  std::multiset<UserKey> downloads;
  std::deque<Job> waiting_downloads;

  static void end_turn(const std::shared_ptr<Shared>& shared, const Job& job) {
    shared->loop.post([shared, number = job.number] {
      if (shared->turns.erase(number) > 0 && !shared->stopping) shared->on_turn_ended();
    });
  }

  [[nodiscard]] bool has_download(const Job& job) const {
    return downloads.contains(key_of(job.request.user));
  }

  bool take_place(const Job& job) {
    if (std::ssize(downloads) >= (has_download(job) ? 1 : 2) * downloads_max) return false;
    downloads.insert(key_of(job.request.user));
    return true;
  }

  // Otherwise the job waits, and is run by the thread of a download that ends.
  bool admit_download(const Job& job) {
    const std::scoped_lock lock(mutex);
    if (take_place(job)) return true;
    waiting_downloads.push_back(job);
    return false;
  }

  // Whoever has none goes first. So one end never leaves room for a second job, which would have no thread.
  std::optional<Job> end_download(const Job& ended) {
    const std::scoped_lock lock(mutex);
    downloads.erase(downloads.find(key_of(ended.request.user)));
    auto next =
        std::ranges::min_element(waiting_downloads, {}, [&](const Job& job) { return has_download(job); });
    if (next == waiting_downloads.end() || stopping || !take_place(*next)) return std::nullopt;
    std::optional<Job> job = std::move(*next);
    waiting_downloads.erase(next);
    return job;
  }
};

class QueryPool::Reply final : public Answer {
 public:
  Reply(std::shared_ptr<Shared> shared, const Job& job, bool is_download)
      : shared_(std::move(shared)), job_(job), is_download_(is_download) {}

  [[nodiscard]] bool is_download() const { return is_download_; }

  changes::ChangeClient& change_client() override {
    // It remembers which node answered last, so that a frozen one costs time only once.
    thread_local std::optional<changes::ChangeClient> change_client;
    thread_local site::SitePtr client_made_from;
    if (knows_latest_ && change_client) return *change_client;
    if (!change_client || client_made_from != job_.request.site)
      change_client.emplace(job_.request.site, credential());
    client_made_from = job_.request.site;
    try {
      change_client->refresh();
    } catch (const Error& error) {
      throw HttpError(503, error.what());
    }
    if (!site::is_in_force(*change_client->site(), job_.request.user, wall_clock())) throw revoked();
    knows_latest_ = true;
    return *change_client;
  }

  archive::ArchiveReader& archive() override {
    change_client();
    thread_local std::optional<archive::ArchiveReader> reader;  // Keeps its connections between queries.
    const int threads = std::clamp<int>(std::thread::hardware_concurrency() / 2, 1, 8);
    if (!reader || reader->site() != job_.request.site)
      reader.emplace(job_.request.site, archive::dial_with(job_.request.site, credential()), threads);
    reader->set_checkpoint([dropped = job_.dropped] {
      if (*dropped) throw revoked();
    });
    reader->set_on_assumption([this](const std::string& assumption) { assumption_ = assumption; });
    return *reader;
  }

  [[nodiscard]] const Credential& credential() const override { return shared_->credential; }

  void write(const std::string& content_type, std::string_view bytes) override {
    if (*job_.dropped) throw revoked();
    if (content_type_.empty()) content_type_ = content_type;
    pending_ += bytes;
    if (!is_download_ && shared_->downloads_max > 0) {
      if (pending_.size() <= answer_queue_bytes_max) return;
      Shared::end_turn(shared_, job_);
      if (!shared_->admit_download(job_)) throw DownloadMustWait{};
      is_download_ = true;
    }
    if (pending_.size() < chunk_bytes) return;
    while (send_pending() > answer_queue_bytes_max) std::this_thread::sleep_for(5ms);
  }

  void give(const std::string& content_type, net::SharedText whole) override {
    content_type_ = content_type;
    whole_ = std::move(whole);
  }

  void finish(const std::exception_ptr& error) {
    on_loop([error, begun = begun_, fields = headers(),
             rest = whole_ ? whole_ : net::share(std::move(pending_))](Shared::Caller& caller) {
      net::HttpExchange& exchange = *caller.exchange;
      caller.begun = true;
      if (!begun) return error ? respond_with_error(exchange, error) : exchange.respond(200, fields, rest);
      if (error) return;
      exchange.write(rest);
      exchange.end();
    });
    shared_->loop.post([shared = shared_, number = job_.number] { shared->exchanges.erase(number); });
    Shared::end_turn(shared_, job_);
  }

 private:
  [[nodiscard]] net::HttpFields headers() const {
    net::HttpFields fields = headers_for(content_type_);
    if (!assumption_.empty()) fields.insert(fields.end(), {"Meridian-Assumes", assumption_});
    return fields;
  }

  void on_loop(std::function<void(Shared::Caller&)> task) {
    shared_->loop.post([shared = shared_, number = job_.number, task = std::move(task)] {
      if (const auto found = shared->exchanges.find(number); found != shared->exchanges.end())
        task(found->second);
    });
  }

  // Returns how much the client has yet to take.
  std::size_t send_pending() {
    const auto queued = std::make_shared<std::promise<std::optional<std::size_t>>>();
    auto outcome = queued->get_future();
    on_loop([queued, begun = std::exchange(begun_, true), fields = headers(),
             chunk = net::share(std::exchange(pending_, {}))](Shared::Caller& caller) {
      net::HttpExchange& exchange = *caller.exchange;
      caller.begun = true;
      if (!begun) exchange.begin(200, fields);
      exchange.write(chunk);
      queued->set_value(exchange.is_open() ? std::optional(exchange.queued_bytes()) : std::nullopt);
    });
    while (outcome.wait_for(50ms) != std::future_status::ready) {
      if (shared_->stopping) throw Error("the gateway is stopping");
      if (*job_.dropped) throw revoked();
    }
    if (const auto bytes = outcome.get()) return *bytes;
    throw Error("the client has gone");
  }

  std::shared_ptr<Shared> shared_;
  const Job& job_;
  bool is_download_;
  std::string content_type_;
  std::string assumption_;
  std::string pending_;
  net::SharedText whole_;
  bool begun_ = false;
  bool knows_latest_ = false;
};

QueryPool::QueryPool(net::Loop& loop, Credential credential, int threads, Precedence precedence,
                     int downloads)
    : threads_per_user_(std::max(threads / 2, 1)),
      shared_(new Shared{loop, std::move(credential), downloads}),
      worker_(loop, wall_clock, "query", threads + 2 * downloads, precedence),
      sweep_(loop, [this] { drop_abandoned(); }),
      tidy_(loop, [] { malloc_trim(0); }) {
  shared_->on_turn_ended = [this] { start_next(); };
}

QueryPool::~QueryPool() {
  shared_->stopping = true;
  worker_.stop();
  shared_->exchanges.clear();
}

void QueryPool::submit(const ExchangePtr& exchange, Request request, Query query) {
  const std::size_t body_bytes = request.body.size();
  std::size_t own = 0, own_bytes = body_bytes, all_bytes = body_bytes;
  for (const auto& [earlier, caller] : shared_->exchanges) {
    all_bytes += caller.body_bytes;
    if (key_of(caller.user) != key_of(request.user)) continue;
    ++own;
    own_bytes += caller.body_bytes;
  }
  if (own >= waiting_per_user_max || shared_->exchanges.size() >= waiting_max ||
      own_bytes > body_bytes_per_user_max || all_bytes > 2 * body_bytes_per_user_max)
    throw HttpError(503, "too many queries are waiting");
  if (shared_->exchanges.empty()) sweep_.start_in(query_sweep_interval);
  const std::uint64_t number = ++shared_->last_number;
  const auto dropped = std::make_shared<std::atomic<bool>>(false);
  Identity user = request.user;
  shared_->exchanges[number] = {exchange, std::move(user), dropped,
                                Job{number, std::move(request), std::move(query), dropped}, body_bytes};
  start_next();
}

void QueryPool::start_next() {
  std::map<UserKey, int> taken;
  for (const auto& [number, user] : shared_->turns) ++taken[user];
  for (auto& [number, caller] : shared_->exchanges) {
    if (!caller.job || ++taken[key_of(caller.user)] > threads_per_user_) continue;
    shared_->turns[number] = key_of(caller.user);
    worker_.submit([shared = shared_, job = *std::exchange(caller.job, std::nullopt)] { run(shared, job); },
                   nullptr);
  }
}

// One whose answer has begun finds out by itself, and a change is wanted whether or not its outcome is.
void QueryPool::drop_abandoned() {
  std::erase_if(shared_->exchanges, [](const auto& entry) {
    const Shared::Caller& caller = entry.second;
    if (caller.begun || caller.exchange->method != "GET" || !caller.exchange->has_hung_up()) return false;
    *caller.dropped = true;
    return true;
  });
  shared_->exchanges.empty() ? tidy_.start_in(idle_before_tidying) : sweep_.start_in(query_sweep_interval);
}

// An answer that has begun is cut off when its exchange goes.
void QueryPool::drop_revoked(const site::Site& site) {
  std::erase_if(shared_->exchanges, [&](const auto& entry) {
    const Shared::Caller& caller = entry.second;
    if (site::is_in_force(site, caller.user, wall_clock())) return false;
    *caller.dropped = true;
    if (!caller.begun) respond_with_error(*caller.exchange, std::make_exception_ptr(revoked()));
    return true;
  });
}

void QueryPool::run(const std::shared_ptr<Shared>& shared, Job job) {
  for (bool is_download = false;; is_download = true) {
    {
      Reply reply(shared, job, is_download);
      try {
        if (!*job.dropped) job.query(job.request, reply);
        reply.finish(nullptr);
      } catch (const DownloadMustWait&) {
        return;
      } catch (const std::exception&) {
        reply.finish(std::current_exception());
      }
      if (!reply.is_download()) return;
    }
    std::optional<Job> next = shared->end_download(job);
    if (!next) return;
    job = *std::move(next);
  }
}

}  // namespace meridian::web
