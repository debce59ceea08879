// The controls that define, replace and delete views.

import { ApiError, fetchJson, isTransientError } from "./api.js";
import { createElement, getElement, setContent } from "./dom.js";
import { formatCount, formatError } from "./format.js";

const [nameInput, whereInput, minSizeInput, maxDegreeSumInput] = ["name", "where", "min-size", "max-degree-sum"].map(
  (field) => getElement(`view-${field}-input`, HTMLInputElement),
);

/** The definition that Edit has copied to the form. Replacing it needs no confirmation. @type {ViewDefinition | undefined} */
let editedView;

/** @param {unknown} error */
function describeChangeFailure(error) {
  if (isTransientError(error)) return "The cluster has not confirmed the change. Check the view, and try again.";
  const isForbidden = error instanceof ApiError && error.code === "forbidden";
  return isForbidden ? "Changing a view needs client/admin.token. Sign out, and paste it." : formatError(error);
}

/**
 * @param {string} name
 * @param {(signal: AbortSignal) => Promise<RequestInit | undefined>} createRequest Returns undefined to cancel.
 * @param {string} outcome
 */
async function changeView(name, createRequest, outcome) {
  setContent("view-message", []);
  try {
    const { signal } = new AbortController();
    const request = await createRequest(signal);
    if (!request) return setContent("view-message", createElement("span.hint", `View ${name} is unchanged.`));
    const { fence } = await fetchJson("view-fence", signal);
    const { epoch } = await fetchJson(`views/${encodeURIComponent(name)}?fence=${fence}`, signal, request);
    editedView = undefined;
    setContent("view-message", createElement("span.hint", `View ${name} is ${outcome} from epoch ${epoch}.`));
  } catch (error) {
    const text = describeChangeFailure(error);
    setContent("view-message", createElement("span.error", text));
    const position = Number(/at position (\d+)/.exec(text)?.[1]);
    if (!position) return;
    whereInput.focus();
    whereInput.setSelectionRange(position - 1, position);
  }
}

/** @param {ViewDefinition} view */
function formatDefinition({ where, min_size, max_degree_sum }) {
  return `${where} (min size ${formatCount(min_size)}, max degree sum ${formatCount(max_degree_sum)})`;
}

/** Defines the view in the form. A blank field keeps the value of an existing view. */
function applyForm() {
  const [name, where] = [nameInput.value.trim(), whereInput.value];
  const [min_size, max_degree_sum] = [minSizeInput, maxDegreeSumInput].map((input) =>
    input.value ? input.valueAsNumber : undefined,
  );
  /** @param {AbortSignal} signal */
  async function createRequest(signal) {
    // The panel may show a past epoch, or lack a view that another client has just defined.
    /** @type {{ views: ViewDefinition[] }} */
    const { views } = await fetchJson("views", signal);
    const oldView = views.find((view) => view.name === name);
    if (!oldView) return { method: "PUT", body: JSON.stringify({ where, min_size, max_degree_sum }) };
    const fields = {
      where,
      min_size: min_size ?? oldView.min_size,
      max_degree_sum: max_degree_sum ?? oldView.max_degree_sum,
    };
    const [oldText, newText] = [oldView, { name, ...fields }].map(formatDefinition);
    const isEdited = editedView?.name === name && formatDefinition(editedView) === oldText;
    if (!isEdited && !confirm(`Replace the view ${name}?\n\nNow: ${oldText}\nNew: ${newText}`)) return undefined;
    return { method: "PUT", body: JSON.stringify(fields) };
  }
  return changeView(name, createRequest, "defined");
}

export function bindViewForm() {
  getElement("view-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    void applyForm();
  });
}

/** @param {ViewDefinition} view */
export function editView(view) {
  editedView = view;
  [nameInput.value, whereInput.value] = [view.name, view.where];
  [minSizeInput.valueAsNumber, maxDegreeSumInput.valueAsNumber] = [view.min_size, view.max_degree_sum];
  whereInput.focus();
}

/** @param {string} name */
export function deleteView(name) {
  if (confirm(`Delete the view ${name}?`)) void changeView(name, async () => ({ method: "DELETE" }), "deleted");
}
