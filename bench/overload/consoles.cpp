#include "overload/consoles.hpp"

#include <event2/http.h>

#include "net/run_on.hpp"

namespace meridian::bench {

class Consoles::Console {
 public:
  Console(net::Loop& loop, const site::NodeSpec& gateway, SlotRate rate, Figures& figures)
      : figures_(figures), stream_(dial(loop, gateway)), queries_(dial(loop, gateway)) {
    get(stream_, fmt::format("live?format=binary&flows=true&every={}", (rate.per_second + 1) / 2),
        [](evhttp_request* /*answer*/, void* console) { ++static_cast<Console*>(console)->figures_.failed; });
  }

  void query(const std::string& route) {
    if (asked_at_) return;
    asked_at_ = net::steady_clock();
    get(queries_, route,
        [](evhttp_request* answer, void* console) { static_cast<Console*>(console)->on_answer(answer); });
  }

  void note_wait() {
    if (asked_at_)
      figures_.slowest_s = std::max(figures_.slowest_s, to_seconds(net::steady_clock() - *asked_at_));
  }

 private:
  using Connection = std::unique_ptr<evhttp_connection, void (*)(evhttp_connection*)>;

  static Connection dial(net::Loop& loop, const site::NodeSpec& gateway) {
    return {evhttp_connection_base_new(loop.base(), nullptr, gateway.host.c_str(), gateway.http_port),
            evhttp_connection_free};
  }

  void get(const Connection& connection, const std::string& route, void (*on_end)(evhttp_request*, void*)) {
    evhttp_request* request = evhttp_request_new(on_end, this);
    evhttp_request_set_chunked_cb(request, [](evhttp_request* /*part*/, void* /*console*/) {});
    evhttp_add_header(evhttp_request_get_output_headers(request), "Host", "localhost");
    evhttp_make_request(connection.get(), request, EVHTTP_REQ_GET, ("/api/v1/" + route).c_str());
  }

  void on_answer(evhttp_request* answer) {
    note_wait();
    asked_at_.reset();
    const bool is_good = answer != nullptr && evhttp_request_get_response_code(answer) == HTTP_OK;
    ++(is_good ? figures_.answered : figures_.failed);
  }

  Figures& figures_;
  std::optional<Duration> asked_at_;
  Connection stream_, queries_;
};

Consoles::Consoles(site::SitePtr site, int count) : site_(std::move(site)) {
  const std::vector<NodeId> gateways = site_->nodes_with(Role::gateway);
  net::run_on(thread_.loop(), [&] {
    for (int number = 0; number < count; ++number) {
      consoles_.emplace_back(thread_.loop(), *site_->find_node(gateways[number % gateways.size()]),
                             site_->settings.rate, figures_);
    }
  }).get();
}

Consoles::~Consoles() { thread_.join(); }

void Consoles::query() {
  thread_.loop().post([this] {
    const auto& stations = site_->models.front().model->stations;
    const Instant now = wall_clock();
    for (Console& console : consoles_) {
      console.query(fmt::format("trend?stations={}&from={}&to={}", stations[queries_++ % stations.size()].id,
                                format_time(now - 10s), format_time(now)));
    }
  });
}

Consoles::Figures Consoles::figures() {
  Figures figures;
  net::run_on(thread_.loop(), [&] {
    for (Console& console : consoles_) console.note_wait();
    figures = figures_;
  }).get();
  return figures;
}

}  // namespace meridian::bench
