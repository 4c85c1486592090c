import { type FormEvent, memo, useContext, useState } from "react";
import type { Session } from "../data/answers";
import { FeedDecoder, type Finding, statusOf } from "../data/feed";
import { gateways } from "../data/gateways";
import { type Picture, pictureOf } from "../data/grid";
import { useAnswer } from "../data/useAnswer";
import { amount, counted, isoTime } from "../data/words";
import { type Mode, modes } from "../map/colouring";
import { type Attention, GridMap } from "../map/GridMap";
import { Camera } from "../map/projection";
import { Choice, Findings, Navigation } from "../panels/common";
import { Counts } from "../panels/Counts";
import { Frequencies } from "../panels/Derived";
import { Details } from "../panels/Details";

async function readVersions(timeMs: number, signal: AbortSignal): Promise<Picture[]> {
  const parameters = { time: isoTime(timeMs), format: "binary", flows: true };
  const bytes = await gateways.read("estimates", parameters, signal, (response) => response.arrayBuffer());
  const pictures = [];
  for (const estimate of new FeedDecoder().add(new Uint8Array(bytes)))
    pictures.push(await pictureOf(estimate, signal));
  return pictures.sort((one, other) => one.estimate.version - other.estimate.version);
}

const nameOf = ({ estimate }: Picture) => `version ${estimate.version}`;

export const HistoryView = memo(function HistoryView(props: {
  timeMs: number;
  session: Session;
  attention: Attention;
}) {
  const { timeMs, session, attention } = props;
  const { attend } = useContext(Navigation);
  const [mode, setMode] = useState<Mode>("status");
  const [camera] = useState(() => new Camera());
  const [chosen, setChosen] = useState(["", ""]);
  const { answer: versions, failure } = useAnswer(isoTime(timeMs), (signal) => readVersions(timeMs, signal));
  const shown = [versions?.[0], versions?.slice(1).at(-1)].flatMap((usual, side) =>
    usual ? (versions?.find((version) => nameOf(version) === chosen[side]) ?? usual) : [],
  );
  const detailed = shown.at(-1);
  return (
    <>
      <div className="stage archive">
        <div className="toolbar">
          <MomentPicker key={timeMs} timeMs={timeMs} frameMs={1000 / session.frames_per_second} />
          <Choice options={modes} chosen={mode} choose={setMode} />
        </div>
        {failure && <p className="message warning">The archive: {failure}</p>}
        {versions?.length === 0 && <p className="message">The archive has no estimate for this moment.</p>}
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
                  {picture.estimate.estimator} · digest {picture.estimate.digest.slice(0, 12)}
                </span>
              </div>
              <div className="toolbar">
                <Counts estimate={picture.estimate} />
              </div>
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
          {shown.length === 2 && <Difference before={shown[0]} after={shown[1]} />}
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

function MomentPicker({ timeMs, frameMs }: { timeMs: number; frameMs: number }) {
  const { goBack } = useContext(Navigation);
  const [text, setText] = useState(isoTime(timeMs));
  // A time without a zone is UTC, as everywhere else.
  const typedMs = Date.parse(text.trim().replace(/(T| )([\d:.]+)$/, "T$2Z"));
  const go = (event: FormEvent) => {
    event.preventDefault();
    goBack(typedMs);
  };
  const steps = (direction: number, sign: string) =>
    Object.entries({ frame: frameMs, "1 s": 1000, "1 min": 60_000 }).map(([name, stepMs]) => (
      <button key={name} type="button" onClick={() => goBack(timeMs + direction * stepMs)}>
        {sign + name}
      </button>
    ));
  return (
    <form className="actions moment" onSubmit={go}>
      {steps(-1, "−").reverse()}
      <input aria-label="Moment, UTC" value={text} onChange={(event) => setText(event.target.value)} />
      <button disabled={Number.isNaN(typedMs)}>Go</button>
      {steps(1, "+")}
    </form>
  );
}

function Difference({ before, after }: { before: Picture; after: Picture }) {
  if (before.grid !== after.grid) return <p>These two versions have different models.</p>;
  const [old, now] = [before.estimate.buses, after.estimate.buses];
  const changed = now.status.filter((byte, bus) => statusOf(byte) !== statusOf(old.status[bus])).length;
  const moved = now.vm.reduce((most, vm, bus) => Math.max(most, Math.abs(vm - old.vm[bus]) || 0), 0);
  const keyOf = (finding: Finding) => Object.values(finding).join();
  const stillNamed = new Set(after.estimate.findings.map(keyOf));
  const cleared = before.estimate.findings.filter((finding) => !stillNamed.has(keyOf(finding)));
  return (
    <section id="difference">
      <h2>
        From {nameOf(before)} to {nameOf(after)}
      </h2>
      <p>
        {counted(changed, "bus", "buses")} changed status. No voltage magnitude moved by more than{" "}
        {amount(moved, 4, " pu")}.
      </p>
      <h3>No longer so: {cleared.length}</h3>
      <Findings grid={before.grid} findings={cleared} most={5} />
    </section>
  );
}
