#pragma once

#include "archive/reader/reader.hpp"
#include "changes/change_client.hpp"
#include "node/thread_worker.hpp"
#include "web/request.hpp"

namespace meridian::web {

// What a query has to work with, on its own thread.
class Answer {
 public:
  virtual ~Answer() = default;
  // These two first learn the site's latest changes from a node that is in touch, as the gateway may have
  // missed some. They throw HttpError if none answers, or if the user has been removed.
  virtual archive::ArchiveReader& archive() = 0;
  virtual changes::ChangeClient& change_client() = 0;
  [[nodiscard]] virtual const Credential& credential() const = 0;  // The gateway's own.
  // The first call sets the type. It waits for a slow client, and throws Error once the client has gone.
  virtual void write(const std::string& content_type, std::string_view bytes) = 0;
  // In place of any write: the whole answer, which others may be given too.
  virtual void give(const std::string& content_type, net::SharedText whole) = 0;

  void write(const Json& json) { write("application/json", to_text(json) + "\n"); }
};

using Query = std::function<void(const Request&, Answer&)>;

// Runs queries that block, by default at low priority. One that throws gets an error status if nothing has
// been sent yet, and is otherwise cut off, so that a partial answer never looks whole.
//
// A short answer is sent whole, so its query never waits for the client. A longer one is a download, which
// goes at the client's pace and holds a thread and much memory meanwhile. Only `downloads` run at a time, on
// top of `threads`, and as many again of credentials that have no other. A further one is stopped before it
// has sent anything and run again in its turn, so a query that writes a long answer must only read.
//
// One credential's queries take at most half of the `threads`. A GET whose client has gone is ended.
class QueryPool {
 public:
  // Beyond these the answer is a 503.
  static constexpr int waiting_per_user_max = 256;
  static constexpr int waiting_max = 4 * waiting_per_user_max;

  QueryPool(net::Loop& loop, Credential credential, int threads,
            Precedence precedence = Precedence::background, int downloads = 0);
  ~QueryPool();

  void submit(const ExchangePtr& exchange, Request request, Query query);
  // Ends the queries, waiting or running, of users whose credential is no longer in force.
  void drop_revoked(const site::Site& site);

 private:
  class Reply;
  struct Shared;
  struct Job;

  static void run(const std::shared_ptr<Shared>& shared, Job job);

  void start_next();
  void drop_abandoned();

  int threads_per_user_;
  std::shared_ptr<Shared> shared_;
  node::ThreadWorker worker_;
  net::Timer sweep_;
  net::Timer tidy_;  // Gives back the memory that queries have freed, which malloc would keep.
};

}  // namespace meridian::web
