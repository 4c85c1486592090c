import { type FormEvent, useState } from "react";
import { gateways, messageOf } from "../data/gateways";

export function SignIn({ cancel }: { cancel?: () => void }) {
  const [token, setToken] = useState("");
  const [failure, setFailure] = useState("");
  const submit = (event: FormEvent) => {
    event.preventDefault();
    gateways.signIn(token.trim()).catch((error) => setFailure(messageOf(error)));
  };
  return (
    <form className="sign-in" onSubmit={submit}>
      <h1>Meridian</h1>
      <p>
        Enter a token from <code>meridian user add SITE NAME --token</code>, or give your browser a user's
        certificate.
      </p>
      <div className="actions">
        <input
          type="password"
          aria-label="Token"
          autoFocus
          value={token}
          onChange={(event) => setToken(event.target.value)}
        />
        <button>Sign in</button>
        {cancel && (
          <button type="button" onClick={cancel}>
            Cancel
          </button>
        )}
      </div>
      {gateways.hasToken() && (
        <p>
          This tab's token is no longer accepted.{" "}
          <button type="button" className="link" onClick={() => gateways.signOut()}>
            Sign out
          </button>
        </p>
      )}
      {failure && <p className="warning">Not signed in: {failure}</p>}
    </form>
  );
}
