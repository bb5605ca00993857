import { render } from "preact";
import { guardDoubleClicks } from "./components/double-click";
import { startSession } from "./keys/session";
import { App } from "./shell/App";
import { resumeStoredActivities } from "./state/activity";
import { connectToNode } from "./state/node";
import "./styles/index.css";

void connectToNode().then(resumeStoredActivities);
guardDoubleClicks();
render(<App />, document.body);
// This comes last because it throws if the browser denies storage, and market data needs none.
startSession();
