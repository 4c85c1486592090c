#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "grid/geography.hpp"
#include "planning/report.hpp"

namespace meridian::planning {
namespace {

using grid::MapPoint;

// Told apart with any kind of colour vision. In the order of Protection.
constexpr std::array<std::string_view, 6> colours{"#0072b2", "#009e73", "#8ccaee",
                                                  "#f0c040", "#d55e00", "#000000"};
constexpr std::string_view link_colour = "#b0308a";

constexpr double map_left = 24, map_top = 72, map_width = 860, map_height = 760;
constexpr double panel_left = 920;
constexpr double chart_left = 965, chart_bottom = 740, chart_width = 300, chart_height = 280;
constexpr std::size_t links_marked = 10;

// No text of the user's goes into the picture, only numbers.
class Picture {
 public:
  explicit Picture(const Plan& plan) : plan_(plan), network_(plan.model->network) {}

  std::string draw() {
    add(R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 1300 860" font-family="sans-serif" font-size="14">)");
    add(R"(<rect width="1300" height="860" fill="white"/>)");
    add(R"(<text x="24" y="40" font-size="22">{} buses, {} stations ({} new), {} signed</text>)",
        network_.buses.size(), plan_.model->stations.size(), plan_.placement.added.size(), plan_.budget);
    fit_map();
    draw_branches();
    draw_buses();
    draw_stations();
    draw_legend();
    draw_chart();
    add("</svg>");
    return std::move(svg_);
  }

 private:
  template <class... Args>
  void add(fmt::format_string<Args...> element, Args&&... args) {
    svg_ += fmt::format(element, std::forward<Args>(args)...) + '\n';
  }
  void label(MapPoint at, std::string_view text, std::string_view style = "") {
    add(R"(<text x="{:.1f}" y="{:.1f}" {}>{}</text>)", at.real(), at.imag(), style, text);
  }
  void dot(MapPoint at, double radius, std::string_view colour) {
    add(R"(<circle cx="{:.1f}" cy="{:.1f}" r="{:.1f}" fill="{}"/>)", at.real(), at.imag(), radius, colour);
  }
  void ring(MapPoint at, double radius, std::string_view colour, double width) {
    add(R"(<circle cx="{:.1f}" cy="{:.1f}" r="{:.1f}" fill="none" stroke="{}" stroke-width="{:.1f}"/>)",
        at.real(), at.imag(), radius, colour, width);
  }
  void square(MapPoint at, double half) {
    add(R"(<rect x="{0:.1f}" y="{1:.1f}" width="{2:.1f}" height="{2:.1f}" fill="none" stroke="black"/>)",
        at.real() - half, at.imag() - half, 2 * half);
  }
  void path(std::string_view steps, std::string_view colour, double width) {
    add(R"(<path d="{}" fill="none" stroke="{}" stroke-width="{}"/>)", steps, colour, width);
  }
  static std::string step(char command, MapPoint to) {
    return fmt::format("{}{:.1f} {:.1f}", command, to.real(), to.imag());
  }

  // Buses in one place are spread in a small spiral, so that each shows.
  void fit_map() {
    points_ = grid::map_positions(network_);
    const auto [west, east] = std::ranges::minmax(points_, {}, [](MapPoint point) { return point.real(); });
    const auto [south, north] = std::ranges::minmax(points_, {}, [](MapPoint point) { return point.imag(); });
    const MapPoint centre{(west + east).real() / 2, (south + north).imag() / 2};
    const double scale = std::min((map_width - 60) / std::max((east - west).real(), 1e-9),
                                  (map_height - 60) / std::max((north - south).imag(), 1e-9));
    std::map<std::pair<double, double>, int> crowd;
    for (MapPoint& point : points_) {
      const int earlier = crowd[{point.real(), point.imag()}]++;
      constexpr double golden_angle_rad = 2.39996;
      point = MapPoint{map_left + map_width / 2, map_top + map_height / 2} +
              std::conj(point - centre) * scale +
              std::polar(1.3 * radius_ * std::sqrt(earlier), golden_angle_rad * earlier);
    }
  }

  void draw_branches() {
    std::string local;
    std::string backbone;
    for (const grid::Branch& branch : network_.branches) {
      if (!branch.in_service) continue;
      const bool high = std::min(network_.buses[branch.from].base_kv, network_.buses[branch.to].base_kv) >=
                        plan_.backbone_kv;
      (high ? backbone : local) += step('M', points_[branch.from]) + step('L', points_[branch.to]);
    }
    path(local, "#cfcfcf", 0.7);
    path(backbone, "#8a8a8a", 1.2);
  }

  void draw_buses() {
    for (std::size_t bus = 0; bus < points_.size(); ++bus) {
      dot(points_[bus], radius_, colours.at(static_cast<std::size_t>(protection_of(plan_, bus))));
    }
    for (const BusIndex bus : plan_.options.strategic) square(points_[bus], 1.8 * radius_ + 1);
  }

  void draw_stations() {
    const grid::Model& model = *plan_.model;
    const auto place_of = [&](StationIndex station) {
      return points_[model.channels[model.stations[station].first_channel].bus];
    };
    for (const StationIndex station : signed_stations(model)) {
      if (model.stations[station].channel_count > 0)
        ring(place_of(station), radius_ + 2.5, "black", radius_ > 3 ? 1.6 : 0.8);
    }
    for (const StationIndex station : weakest_links(plan_, links_marked)) {
      ring(place_of(station), radius_ + 9, link_colour, 2);
      label(
          place_of(station) + MapPoint{radius_ + 11, -4}, std::to_string(model.stations[station].id),
          fmt::format(R"(fill="{}" font-weight="bold" stroke="white" stroke-width="3" paint-order="stroke")",
                      link_colour));
    }
  }

  void draw_legend() {
    label({panel_left, 96}, "What it takes to move a bus unseen", R"(font-weight="bold")");
    MapPoint at{panel_left + 10, 122};
    const auto entry = [&](std::string_view text) {
      label(at + MapPoint{20, 5}, text);
      at += MapPoint{0, 28};
    };
    const auto counts = count_protections(plan_);
    for (std::size_t kind = 0; kind < counts.size(); ++kind) {
      dot(at, 6, colours.at(kind));
      entry(fmt::format("{} ({})", protection_labels.at(kind), counts.at(kind)));
    }
    at += MapPoint{0, 10};
    ring(at, 6, "black", 1.4);
    entry("signed station");
    ring(at, 9, link_colour, 2);
    entry("station whose link would hide the most");
    if (plan_.options.strategic.empty()) return;
    square(at, 7);
    entry("strategic bus");
  }

  void draw_chart() {
    const auto place = [](double x, double y) {
      return MapPoint{chart_left + x * chart_width, chart_bottom - y * chart_height};
    };
    const auto share = [](std::size_t part, std::size_t whole) {
      return static_cast<double>(part) / static_cast<double>(std::max<std::size_t>(whole, 1));
    };
    label({panel_left, chart_bottom - chart_height - 26}, "Buses anchored, by the share of stations signed",
          R"(font-weight="bold")");
    for (int percent = 0; percent <= 100; percent += 25) {
      const double at = percent / 100.0;
      path(step('M', place(0, at)) + step('L', place(1, at)) + step('M', place(at, 0)) +
               step('L', place(at, 1)),
           "#e2e2e2", 1);
      label(place(0, at) + MapPoint{-8, 5}, fmt::format("{}%", percent), R"(text-anchor="end")");
      label(place(at, 0) + MapPoint{0, 20}, fmt::format("{}%", percent), R"(text-anchor="middle")");
    }
    MapPoint key{chart_left, chart_bottom + 50};
    const auto curve = [&](std::size_t BudgetStep::* count, std::size_t whole, std::string_view colour,
                           std::string_view name) {
      std::string steps;
      for (const BudgetStep& budget : plan_.budgets) {
        const MapPoint point =
            place(share(budget.stations, plan_.model->stations.size()), share(budget.*count, whole));
        steps += step(steps.empty() ? 'M' : 'L', point);
        if (budget.stations == plan_.budget) dot(point, 5, colour);
      }
      path(steps + step('M', key) + step('L', key + 24.0), colour, 2.5);
      label(key + MapPoint{32, 5}, name);
      key += MapPoint{0, 24};
    };
    curve(&BudgetStep::backbone_anchored, plan_.backbone_buses, "#555555",
          fmt::format("at {} kV and up", plan_.backbone_kv));
    curve(&BudgetStep::anchored, network_.buses.size(), colours.front(), "all buses; dots mark this plan");
  }

  const Plan& plan_;
  const grid::Network& network_;
  double radius_ = std::clamp(130 / std::sqrt(static_cast<double>(network_.buses.size())), 0.7, 6.0);
  std::vector<MapPoint> points_;
  std::string svg_;
};

}  // namespace

std::string draw_plan(const Plan& plan) { return Picture(plan).draw(); }

}  // namespace meridian::planning
