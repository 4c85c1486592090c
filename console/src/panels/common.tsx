import { createContext, type ReactNode, useContext } from "react";
import { type Finding, Status } from "../data/feed";
import type { Grid, Subject } from "../data/grid";
import { explain, whole } from "../data/words";
import type { Attention } from "../map/GridMap";
import { statusColours } from "../map/colouring";

/** Ways to another part of the console. */
export const Navigation = createContext({
  attend(_attention: Attention) {},
  goBack(_timeMs: number) {},
  plot(_subject: Subject, _fromMs: number, _toMs: number) {},
});

const statusShapes = ["■", "●", "○", "▲", "✕"];

export function StatusBadge({ status }: { status: Status }) {
  return (
    <span
      className="status"
      style={{ color: status === Status.unchecked ? undefined : statusColours[status] }}
    >
      {statusShapes[status]} {Status[status]}
    </span>
  );
}

export function SubjectLink({ grid, subject }: { grid: Grid; subject: Subject }) {
  const { attend } = useContext(Navigation);
  return (
    <button className="link" onClick={() => attend({ subjects: [subject], closeUp: true })}>
      {grid.title(subject)}
    </button>
  );
}

export function Facts({ facts }: { facts: Record<string, ReactNode> }) {
  return (
    <dl className="facts">
      {Object.entries(facts).map(([name, value]) => (
        <div key={name}>
          <dt>{name}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}

export const listOfDoubts = (doubts: string[]) => [...new Set(doubts)].join("; ");

export function Choice<Option extends string>(props: {
  options: readonly Option[];
  chosen: Option;
  choose: (option: Option) => void;
}) {
  return (
    <div className="choice">
      {props.options.map((option) => (
        <button key={option} aria-pressed={option === props.chosen} onClick={() => props.choose(option)}>
          {option}
        </button>
      ))}
    </div>
  );
}

export function Findings({ grid, findings, most = 40 }: { grid: Grid; findings: Finding[]; most?: number }) {
  return (
    <ul className="findings">
      {findings.slice(0, most).map((finding, position) => {
        const subject = grid.subjectNamed(finding);
        return (
          <li key={position} className={finding.verdict}>
            {subject && <SubjectLink grid={grid} subject={subject} />}{" "}
            {finding.subject === "zero injection"
              ? finding.name.startsWith("ZI") && "zero injection"
              : finding.subject !== "branch" && finding.name}
            <p>{explain(finding)}</p>
          </li>
        );
      })}
      {findings.length > most && <li>and {whole(findings.length - most)} more</li>}
    </ul>
  );
}

/** For an acknowledgement, which Enter sends. */
export function NoteField({
  note,
  setNote,
  send,
}: {
  note: string;
  setNote: (note: string) => void;
  send?: () => void;
}) {
  return (
    <input
      placeholder="Note"
      maxLength={200}
      value={note}
      onChange={(event) => setNote(event.target.value)}
      onKeyDown={({ key, nativeEvent }) => key === "Enter" && !nativeEvent.isComposing && send?.()}
    />
  );
}
