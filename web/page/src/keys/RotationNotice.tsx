import type { VNode } from "preact";
import { Notice } from "../components/Notice";
import { useQuery } from "../state/query";
import { formatKeyFileName } from "./key-file";
import { advanceRotation, isRotationInFlight } from "./rotation";
import { openKeyDialog, reloadRotation } from "./session";
import { deleteRotation, type StoredRotation } from "./vault";

const ROTATION_SCHEDULE = { intervalMs: 3000 };

interface RotationProps {
  address: string;
  rotation: StoredRotation;
}

/** Follows the replacement of the selected key to its end, and says which file is the backup. */
export function RotationNotice({ address, rotation }: RotationProps): VNode {
  const dismissNotice = (): void => {
    deleteRotation(localStorage, address);
    reloadRotation();
  };
  if (rotation.record) return <UnfinishedRotationNotice address={address} rotation={rotation} />;
  return (
    <Notice tone="positive" onDismiss={dismissNotice}>
      <strong>Your key has been replaced.</strong> Your backup is now{" "}
      {formatKeyFileName({ address }, rotation.publicKey)} or its phrase. The old file and its phrase can no longer
      sign.
    </Notice>
  );
}

function UnfinishedRotationNotice({ address, rotation }: RotationProps): VNode {
  const isOnLedger = useQuery(() => advanceRotation(address), [address], ROTATION_SCHEDULE).data;
  return (
    <Notice tone="warning">
      <strong>The replacement of your key is not finished.</strong> Keep both your old key file and{" "}
      {formatKeyFileName({ address }, rotation.publicKey)}.{" "}
      {isOnLedger || isRotationInFlight(address) ? (
        "It ends once its block is final."
      ) : (
        <button class="button" onClick={() => openKeyDialog("rotate")}>
          Continue
        </button>
      )}
    </Notice>
  );
}
