#pragma once

#include <array>
#include <filesystem>

#include "planning/plan.hpp"

namespace meridian::planning {

enum class Protection : std::uint8_t {
  anchored,
  needs_signed,
  needs_several,
  needs_two,
  needs_one,
  unobservable
};

constexpr std::array<std::string_view, 6> protection_labels{
    "anchored by signed stations", "needs a signed one; not anchored", "needs several; no pair was found",
    "two stations can move it",    "one station can move it",          "unobservable"};

Protection protection_of(const Plan& plan, std::size_t index);
std::array<std::size_t, protection_labels.size()> count_protections(const Plan& plan);

// The stations whose links would hide the most, worst first.
std::vector<StationIndex> weakest_links(const Plan& plan, std::size_t count);

std::string format_report(const Plan& plan);

// An SVG: the map, and what each budget anchors.
std::string draw_plan(const Plan& plan);

constexpr std::array<std::string_view, 8> report_files{"report.txt",   "plan.svg",    "buses.csv",
                                                       "links.csv",    "budgets.csv", "stations.csv",
                                                       "channels.csv", "breakers.csv"};

// Writes `report_files`, creating the folder if need be.
void write_report(const Plan& plan, const std::filesystem::path& folder);

}  // namespace meridian::planning
