// Fields that run from 0 to 1, such as loss, are shown as percentages. They are scaled once, here, and no card need know.

const POWERS = { mean: 1, plausible_mean: 1, trimmed_mean: 1, sum: 1, variance: 2, median: 1, percentiles: 1, edges: 1 };

const mapped = (object, change) => Object.fromEntries(Object.entries(object).map(([key, value]) => [key, change(value, key)]));

// scaled multiplies every number within x by 100, or by its square.
function scaled(x, power = 1) {
  if (typeof x === "number") return Number((x * 100 ** power).toPrecision(15));
  if (Array.isArray(x)) return x.map((item) => scaled(item, power));
  return typeof x === "object" ? mapped(x, (value) => scaled(value, power)) : x;
}

const figures = (field) => mapped(field, (value, key) => {
  if (key === "by") return mapped(value, (groups) => mapped(groups, figures));
  if (key === "histogram") return figures(value);
  return POWERS[key] ? scaled(value, POWERS[key]) : value;
});

export function inPercent(data) {
  const { questions, answer, history } = data;
  const fractions = new Set(Object.keys(questions.fields).filter((name) => questions.fields[name].fraction));
  const byName = (object, change) => mapped(object, (value, name) => (fractions.has(name) ? change(value) : value));
  const each = (items) => items?.map((item) => (fractions.has(item.field) ? figures(item) : item));
  return {
    ...data,
    record: byName(data.record, scaled),
    questions: {
      fields: byName(questions.fields, (field) => ({ ...field, unit: "%" })),
      models: mapped(questions.models, (model) => ({ ...model, bins: byName(model.bins, scaled) })),
    },
    history: history && { ...history, points: history.points.map((p) => ({ ...p, means: each(p.means), group_means: each(p.group_means) })) },
    ...(answer && { answer: { ...answer, fields: byName(answer.fields, figures) }, ranks: each(data.ranks) }),
  };
}
