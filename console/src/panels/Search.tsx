import { useContext, useMemo, useState } from "react";
import type { Grid, Subject } from "../data/grid";
import { Navigation } from "./common";

const matchesMax = 12;

function indexOf(grid: Grid) {
  const subjects = [
    ...grid.buses.number.map((_, row) => grid.bus(row)),
    ...grid.stations.id.map((_, row) => grid.station(row)),
    ...grid.branchNames.map((_, row) => grid.line(row)),
  ];
  return subjects.map((subject) => {
    const turned = subject.kind === "line" ? subject.key.replace(/^(\d+)-(\d+)/, " $2-$1") : "";
    return { subject, title: (grid.title(subject) + turned).toLowerCase() };
  });
}

/** Titles with every word of the query in them; those with an exact number or name first. */
function find(index: ReturnType<typeof indexOf>, query: string): Subject[] {
  const words = query.toLowerCase().trim().split(/\s+/);
  const matches = index.filter(({ title }) => words.every((word) => title.includes(word)));
  const exact = matches.filter(({ title }) => words.every((word) => title.split(/[ /]/).includes(word)));
  return [...new Set([...exact, ...matches])].map(({ subject }) => subject);
}

export function Search({ grid }: { grid: Grid }) {
  const { attend } = useContext(Navigation);
  const [query, setQuery] = useState("");
  const searching = query.trim() !== "";
  const index = useMemo(() => (searching ? indexOf(grid) : []), [grid, searching]);
  const matches = useMemo(() => find(index, query), [index, query]);
  const choose = (subject: Subject) => {
    attend({ subjects: [subject], closeUp: true });
    setQuery("");
  };
  return (
    <div className="search">
      <input
        type="search"
        placeholder="Find a bus, line or station"
        aria-label="Find a bus, line or station"
        value={query}
        onChange={(event) => setQuery(event.target.value)}
        onKeyDown={(event) => event.key === "Enter" && matches.length > 0 && choose(matches[0])}
      />
      {searching && (
        <div className="matches">
          {matches.slice(0, matchesMax).map((subject) => (
            <button key={subject.kind + subject.key} onClick={() => choose(subject)}>
              {grid.title(subject)}
            </button>
          ))}
          {matches.length > matchesMax && <p>{matches.length - matchesMax} more match.</p>}
          {matches.length === 0 && <p>Nothing has that name.</p>}
        </div>
      )}
    </div>
  );
}
