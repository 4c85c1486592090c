import { type FormEvent, memo, useContext, useLayoutEffect, useState } from "react";
import type { ArchivedEstimate, Session } from "../data/answers";
import { readEstimates } from "../data/archive";
import { withCorrection } from "../data/cells";
import { FeedDecoder, type Finding, statusOf } from "../data/feed";
import { type Picture, pictureOf } from "../data/grid";
import type { Live } from "../data/live";
import { readMoment } from "../data/moment";
import { useAnswer } from "../data/useAnswer";
import { amount, counted, isoTime } from "../data/words";
import { type Mode, modes } from "../map/colouring";
import { type Attention, GridMap } from "../map/GridMap";
import { Camera } from "../map/projection";
import { Choice, Findings, Navigation } from "../panels/common";
import { Counts, LostCells } from "../panels/Counts";
import { Frequencies } from "../panels/Derived";
import { Details } from "../panels/Details";

const nearbyMs = 60_000;
const lookAgainMs = 2000;

export const correctionsWithinMs = 15_000;

type Version = Picture & { name: string };

/** Oldest first. Each correction of a cell is shown with all that came before it. */
async function readVersions(
  timeMs: number,
  signal: AbortSignal,
): Promise<{ versions: Version[]; doubt: string }> {
  const parameters = { time: isoTime(timeMs), format: "binary", flows: true };
  const { body: bytes, doubt } = await readEstimates(parameters, signal, (response) =>
    response.arrayBuffer(),
  );
  const versions: Version[] = [];
  let lack = "";
  for (const estimate of new FeedDecoder().add(new Uint8Array(bytes))) {
    const name = `version ${estimate.version}`;
    const before = versions.at(-1);
    if (estimate.cells.length === 0 || estimate.version === 1)
      versions.push({ ...(await pictureOf(estimate, signal)), name });
    else if (before)
      versions.push({ ...withCorrection(before, estimate), name: `cell ${estimate.cells[0].cell}, ${name}` });
    else lack = `it has ${name} of cell ${estimate.cells[0].cell}, but no first version to show that with`;
  }
  return { versions, doubt: doubt || lack };
}

const nameOf = ({ name }: Version) => name;

interface Props {
  /** As it stands in the address. */
  moment: string;
  session: Session;
  attention: Attention;
  feed: Live;
}

export const HistoryView = memo(function HistoryView({ moment, session, attention, feed }: Props) {
  const { attend, goBack } = useContext(Navigation);
  const [mode, setMode] = useState<Mode>("status");
  const [camera] = useState(() => new Camera());
  const [chosen, setChosen] = useState(["", ""]);
  // What was last asked for with Go, and how often, so that the same moment is fetched again.
  const [asked, setAsked] = useState({ moment, text: moment, count: 0 });
  if (asked.moment !== moment) {
    setAsked({ moment, text: moment, count: asked.count });
    setChosen(["", ""]);
  }
  const read = readMoment(asked.text);
  const timeMs = typeof read === "number" ? read : NaN;
  const go = (text: string) => {
    setAsked({ moment, text, count: asked.count + 1 });
    const typed = readMoment(text);
    if (typeof typed === "number") goBack(typed);
  };
  const question = `${timeMs} ${asked.count}`;
  const mayBeCorrected = Math.abs(feed.state.nowMs - timeMs) < correctionsWithinMs;
  const { answer, failure } = useAnswer(
    question,
    async (signal) => (Number.isNaN(timeMs) ? undefined : readVersions(timeMs, signal)),
    mayBeCorrected ? lookAgainMs : undefined,
  );
  const { versions, doubt } = answer ?? {};
  const shown = [versions?.[0], versions?.slice(1).at(-1)].flatMap((usual, side) =>
    usual ? (versions?.find((version) => nameOf(version) === chosen[side]) ?? usual) : [],
  );
  const detailed = shown.at(-1);
  return (
    <>
      <div className="stage archive">
        <div className="toolbar">
          <MomentPicker {...{ moment, timeMs, go }} frameMs={1000 / session.frames_per_second} />
          <Choice options={modes} chosen={mode} choose={setMode} />
        </div>
        {(failure || doubt) && <p className="message warning">The archive: {failure ?? doubt}</p>}
        {typeof read === "string" && (
          <p className="message warning">
            “{asked.text}” is not a time. {read}
          </p>
        )}
        {!Number.isNaN(timeMs) && !versions && !failure && (
          <p className="message quiet">Reading the archive…</p>
        )}
        {versions?.length === 0 && (
          <Absence key={question} {...{ timeMs, session }} isSure={!doubt} nowMs={feed.state.nowMs} />
        )}
        <div className="versions">
          {shown.map((picture, side) => (
            <div className="stage version" key={side}>
              <div className="toolbar">
                <Choice
                  options={versions!.map(nameOf)}
                  chosen={nameOf(picture)}
                  choose={(name) =>
                    setChosen(chosen.map((before, position) => (position === side ? name : before)))
                  }
                />
                <span className="quiet">
                  {isoTime(picture.estimate.timeMs)} ·{" "}
                  {picture.estimate.estimator && `${picture.estimate.estimator} · `}digest{" "}
                  {picture.estimate.digest.slice(0, 12)}
                </span>
              </div>
              <div className="toolbar">
                <Counts picture={picture} />
              </div>
              <LostCells picture={picture} />
              <GridMap {...{ picture, mode, camera, attention, attend }} />
            </div>
          ))}
        </div>
      </div>
      {detailed && (
        <aside>
          <p className="quiet">As of {nameOf(detailed)}:</p>
          {attention.subjects.length === 1 && (
            <Details
              key={timeMs}
              picture={detailed}
              subject={attention.subjects[0]}
              framesPerSecond={session.frames_per_second}
            />
          )}
          <section id="difference">
            {shown.length === 2 ? (
              <Difference before={shown[0]} after={shown[1]} />
            ) : (
              <p>
                Nothing was compared: this moment has only one version{(mayBeCorrected || doubt) && " so far"}
                .
              </p>
            )}
          </section>
          <Frequencies picture={detailed} />
          <section>
            <h2>{counted(detailed.estimate.findings.length, "measurement")} named</h2>
            <Findings grid={detailed.grid} findings={detailed.estimate.findings} />
          </section>
        </aside>
      )}
    </>
  );
});

/** Why the archive has nothing for a moment. `isSure` if it vouches for that moment, whatever it does for others. */
function Absence(props: { timeMs: number; nowMs: number; session: Session; isSure: boolean }) {
  const { timeMs, nowMs, session, isSure } = props;
  const { goBack } = useContext(Navigation);
  const [ageMs] = useState(nowMs - timeMs);
  const { answer } = useAnswer("", async (signal) => {
    const span = {
      from: isoTime(timeMs - nearbyMs),
      to: isoTime(timeMs + nearbyMs),
      every: 2 * session.frames_per_second,
    };
    const parameters = { ...span, buses: "none", measurements: false };
    const { body: text, doubt } = await readEstimates(parameters, signal, (response) => response.text());
    const times = text
      .split("\n")
      .flatMap((line) => (line ? Date.parse((JSON.parse(line) as ArchivedEstimate).time) : []));
    times.sort((one, other) => Math.abs(one - timeMs) - Math.abs(other - timeMs));
    return { nearest: times.slice(0, 1), doubt };
  });
  const nearest = answer?.nearest;
  const cause = () => {
    if (ageMs < 0) return `That is in the future: it is now ${isoTime(timeMs + ageMs)}. Times are UTC.`;
    if (ageMs < 2000) return "It may not have been saved yet. Press Go to look again.";
    if (session.retention_s && ageMs > 1000 * session.retention_s)
      return `The site keeps only the last ${counted(session.retention_s, "second")}.`;
    if (!nearest || !isSure) return "";
    return nearest.length > 0 || answer.doubt
      ? "The site published none: it skipped the timestamp, or wasn't running."
      : "Nor has it any in the minute before or after, so the site wasn't making estimates then.";
  };
  return (
    <p className="message">
      {isSure ? "The archive has no estimate" : "No estimate was found"} for this moment. {cause()}{" "}
      {nearest?.map((nearMs) => (
        <button key={nearMs} className="link" onClick={() => goBack(nearMs)}>
          Go to {isoTime(nearMs)}
        </button>
      ))}
    </p>
  );
}

function MomentPicker(props: {
  moment: string;
  timeMs: number;
  frameMs: number;
  go: (text: string) => void;
}) {
  const { timeMs, frameMs } = props;
  const { goBack } = useContext(Navigation);
  const [text, setText] = useState(props.moment);
  useLayoutEffect(() => setText(props.moment), [props.moment]);
  const go = (event: FormEvent) => {
    event.preventDefault();
    props.go(text);
  };
  // From the timestamp itself, since the address is rounded to a millisecond.
  const stampMs = frameMs * Math.round(timeMs / frameMs);
  const steps = (direction: number, sign: string) =>
    Object.entries({ frame: frameMs, "1 s": 1000, "1 min": 60_000 }).map(([name, stepMs]) => (
      <button
        key={name}
        type="button"
        disabled={Number.isNaN(timeMs)}
        onClick={() => goBack(stampMs + direction * stepMs)}
      >
        {sign + name}
      </button>
    ));
  return (
    <form className="actions moment" onSubmit={go}>
      {steps(-1, "−").reverse()}
      <input aria-label="Moment, UTC" value={text} onChange={(event) => setText(event.target.value)} />
      <button>Go</button>
      {steps(1, "+")}
    </form>
  );
}

function Difference({ before, after }: { before: Version; after: Version }) {
  if (before === after) return <p>Nothing was compared: both sides show {nameOf(after)}.</p>;
  if (before.grid !== after.grid)
    return <p>Nothing was compared: these two versions have different models.</p>;
  const [old, now] = [before.estimate.buses, after.estimate.buses];
  const changed = now.status.filter((byte, bus) => statusOf(byte) !== statusOf(old.status[bus])).length;
  const moves = now.vm.map((vm, bus) => Math.abs(vm - old.vm[bus])).filter(Number.isFinite);
  const moved = moves.reduce((most, move) => Math.max(most, move), 0);
  const keyOf = (finding: Finding) => Object.values(finding).join();
  const onlyIn = (one: Version, other: Version) => {
    const named = new Set(other.estimate.findings.map(keyOf));
    return one.estimate.findings.filter((finding) => !named.has(keyOf(finding)));
  };
  const [cleared, added] = [onlyIn(before, after), onlyIn(after, before)];
  return (
    <>
      <h2>
        From {nameOf(before)} to {nameOf(after)}
      </h2>
      <p>
        {counted(changed, "bus", "buses")} changed status.{" "}
        {moves.length === 0
          ? "No magnitudes were compared, since no bus has a value in both versions."
          : `At the ${counted(moves.length, "bus", "buses")} with a value in both, no magnitude moved by more than ${amount(moved, 4, " pu")}.`}
      </p>
      <h3>No longer so: {cleared.length}</h3>
      <Findings grid={before.grid} findings={cleared} most={5} />
      <h3>Newly so: {added.length}</h3>
      <Findings grid={after.grid} findings={added} most={5} />
    </>
  );
}
