import { type KeyboardEvent, useContext, useMemo, useState } from "react";
import type { Grid, Subject } from "../data/grid";
import { Navigation } from "./common";

const matchesMax = 12;

function indexOf(grid: Grid) {
  const subjects = [
    ...grid.buses.number.map((_, row) => grid.bus(row)),
    ...grid.stations.id.map((_, row) => grid.station(row)),
    ...grid.branchNames.map((_, row) => grid.line(row)),
  ];
  return subjects.map((subject) => ({
    subject,
    title: grid.aliases(subject).toLowerCase(),
    name: grid.nameOf(subject).toLowerCase(),
  }));
}

/** Titles with every word of the query in them; those with an exact number or name first. */
function find(index: ReturnType<typeof indexOf>, query: string): Subject[] {
  const words = query.toLowerCase().trim().split(/\s+/);
  const matches = index.filter(({ title }) => words.every((word) => title.includes(word)));
  const exact = matches.filter(({ title }) => words.every((word) => title.split(/[ /,]/).includes(word)));
  const whole = words.join(" ");
  const numbered = exact.filter(({ subject }) => String(subject.key) === whole);
  const named = matches.filter(({ name }) => name === whole);
  return [...new Set([...numbered, ...named, ...exact, ...matches])].map(({ subject }) => subject);
}

export function Search({ grid }: { grid: Grid }) {
  const { attend } = useContext(Navigation);
  const [query, setQuery] = useState("");
  const searching = query.trim() !== "";
  const index = useMemo(() => (searching ? indexOf(grid) : []), [grid, searching]);
  const matches = useMemo(() => find(index, query), [index, query]);
  const [place, setPlace] = useState(0);
  const ask = (next: string) => {
    setQuery(next);
    setPlace(0);
  };
  const choose = (subject: Subject) => {
    attend({ subjects: [subject], closeUp: true });
    ask("");
  };
  const onKey = (event: KeyboardEvent) => {
    const shown = Math.min(matches.length, matchesMax);
    const step = { ArrowDown: 1, ArrowUp: shown - 1 }[event.key];
    if (!searching || shown === 0) return;
    if (event.key === "Enter") choose(matches[place % shown]);
    if (step === undefined) return;
    event.preventDefault();
    setPlace((place + step) % shown);
  };
  return (
    <div className="search">
      <input
        type="search"
        placeholder="Find a bus, line or station"
        aria-label="Find a bus, line or station"
        value={query}
        onChange={(event) => ask(event.target.value)}
        onKeyDown={onKey}
      />
      {searching && (
        <div className="matches">
          {matches.slice(0, matchesMax).map((subject, row) => (
            <button
              key={subject.kind + subject.key}
              aria-current={row === place}
              onClick={() => choose(subject)}
            >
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
