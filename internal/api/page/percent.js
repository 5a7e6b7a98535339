// Fields that run from 0 to 1, such as loss, are shown as percentages. They are scaled once, here, and no card need know.
// What may be of another revision than the answer's goes by the unit that it names itself.

const POWERS = { mean: 1, range: 1, plausible_mean: 1, trimmed_mean: 1, sum: 1, variance: 2, median: 1, percentiles: 1, edges: 1 };

const mapped = (object, change) => Object.fromEntries(Object.entries(object).map(([key, value]) => [key, change(value, key)]));

// scaled multiplies every number within x by 100, or by its square. It moves the decimal point, so that no digit changes.
function scaled(x, power = 1) {
  if (typeof x === "number") return Number(x.toExponential().replace(/[-+]\d+$/, (exponent) => Number(exponent) + 2 * power));
  if (Array.isArray(x)) return x.map((item) => scaled(item, power));
  return typeof x === "object" ? mapped(x, (value) => scaled(value, power)) : x;
}

const figures = (field) => mapped(field, (value, key) => {
  if (key === "by") return mapped(value, (groups) => mapped(groups, figures));
  if (key === "histogram") return figures(value);
  return POWERS[key] ? scaled(value, POWERS[key]) : value;
});

// inOwnUnit changes something that names its unit, if that is a fraction.
const inOwnUnit = (item, change = (same) => same) => (item.unit === "fraction" ? { ...change(item), unit: "%" } : item);

function asked(answer) {
  const cell = (figure, name) => {
    const { kind, unit } = answer.columns.find((column) => column.name === name);
    return unit === "fraction" ? scaled(figure, POWERS[kind]) : figure;
  };
  const rows = answer.rows.map((row) => ({ ...row, figures: mapped(row.figures, cell) }));
  return { ...answer, rows, columns: answer.columns.map((column) => inOwnUnit(column)) };
}

export function inPercent(data) {
  const { questions, answer, history } = data;
  const fractions = new Set(Object.keys(questions.fields).filter((name) => questions.fields[name].fraction || questions.fields[name].unit === "fraction"));
  const byName = (object, change) => mapped(object, (value, name) => (fractions.has(name) ? change(value) : value));
  const setIn = (name) => data.lapses?.find((lapse) => lapse.field === name)?.unit;
  const isFraction = (name) => (setIn(name) ? setIn(name) === "fraction" : fractions.has(name));
  const each = (means) => means?.map((mean) => inOwnUnit(mean, figures));
  const ranks = data.ranks?.map((rank) => (fractions.has(rank.field) ? figures(rank) : rank));
  return {
    ...data,
    record: mapped(data.record, (value, name) => (isFraction(name) ? scaled(value) : value)),
    ...(data.lapses && { lapses: data.lapses.map((lapse) => inOwnUnit(lapse)) }),
    questions: {
      fields: byName(questions.fields, (field) => ({ ...field, unit: "%" })),
      models: mapped(questions.models, (model) => ({ ...model, bins: byName(model.bins, scaled) })),
    },
    asks: data.asks?.map((ask) => ({ ...ask, answer: ask.answer && asked(ask.answer) })),
    history: history && { ...history, points: history.points.map((p) => ({ ...p, means: each(p.means), group_means: each(p.group_means) })) },
    ...(answer && { answer: { ...answer, fields: byName(answer.fields, figures) }, ranks }),
  };
}
