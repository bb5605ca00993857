import { render } from "preact";
import { startSession } from "./keys/session";
import { App } from "./shell/App";
import { resumeStoredActivities } from "./state/activity";
import { connectToNode } from "./state/node";
import "./styles/index.css";

startSession();
void connectToNode().then(resumeStoredActivities);
render(<App />, document.body);
