// Builds the page's elements. Strings become text nodes and are never parsed as HTML.

/** `selector` is a tag name followed by class names, as in "div.card.large". */
function createElement(selector, ...children) {
  const [tagName, ...classNames] = selector.split(".");
  const element = document.createElement(tagName);
  element.className = classNames.join(" ");
  children.flat().forEach((child) => element.append(child));
  return element;
}

function createGrid(...cards) {
  return createElement("div.grid", ...cards);
}

function createBadge(status) {
  return createElement(`span.badge.${status}`, status);
}

function createTable(className, headings, rows) {
  const createRow = (tagName, cells) =>
    createElement(
      "tr",
      cells.map((cell) => createElement(tagName, cell)),
    );
  return createElement(
    `div.card.${className}`,
    createElement(
      "table",
      createElement("thead", createRow("th", headings)),
      createElement(
        "tbody",
        rows.map((row) => createRow("td", row)),
      ),
    ),
  );
}

function createDetails(title, content) {
  return createGrid(createElement("details.card", createElement("summary", title), content));
}
