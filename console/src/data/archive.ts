import { gateways, type Parameters, Refused } from "./gateways";

/** What the archive has. `doubt` says why that may not be all, and is empty if it is. */
export async function readEstimates<Body>(
  parameters: Parameters,
  signal: AbortSignal,
  consume: (response: Response) => Promise<Body>,
): Promise<{ body: Body; doubt: string }> {
  try {
    return { body: await gateways.read("estimates", parameters, signal, consume), doubt: "" };
  } catch (error) {
    if (signal.aborted || (error instanceof Refused && error.status !== 503)) throw error;
    const body = await gateways.read("estimates", { ...parameters, allow_incomplete: true }, signal, consume);
    // A long answer is cut off, with no word of why.
    return { body, doubt: error instanceof Refused ? error.message : "this may be incomplete" };
  }
}
